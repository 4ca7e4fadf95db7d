// Package apijson owns the JSON forms of the public messages, which HTTP and the command line share.
//
// Records' values pass through as bytes: nothing is re-escaped, rounded or reordered. In replies,
// what is absent is left out, and a list is never null. Requests are decoded strictly, and the
// errors carry the code "invalid" or "too_large".
package apijson

import (
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// version is a timestamp as 16 hexadecimal digits.
type version uint64

func (v version) MarshalText() ([]byte, error) { return []byte(hlc.Timestamp(v).String()), nil }

func (v *version) UnmarshalText(text []byte) error {
	t, err := hlc.Parse(string(text))
	*v = version(t)
	return err
}

// instant is a timestamp as an RFC 3339 time. It can also be read from a version.
type instant uint64

func (i instant) MarshalText() ([]byte, error) {
	return hlc.Timestamp(i).Time().AppendFormat(nil, hlc.TimeLayout), nil
}

func (i *instant) UnmarshalText(text []byte) error {
	t, err := hlc.ParseBound(string(text))
	*i = instant(t)
	return err
}

// Enum is any enum of recantpb.
type Enum interface {
	~int32
	protoreflect.Enum
	String() string
}

// Name returns an enum's value as users spell it, such as "already_undone", or "" if it is unspecified.
func Name[E Enum](e E) string {
	if e == 0 {
		return ""
	}
	if name, ok := spelled.Load(e); ok {
		return name.(string)
	}
	prefix := strings.TrimSuffix(E(0).String(), "UNSPECIFIED")
	name := strings.ToLower(strings.TrimPrefix(e.String(), prefix))
	if e.Descriptor().Values().ByNumber(e.Number()) != nil { // a caller may send any number
		spelled.Store(e, name)
	}
	return name
}

// spelled has the names that have been worked out. Each would otherwise cost more than the rest of its row.
var spelled sync.Map

// ParseName is the inverse of Name, but refuses "", which in a filter would select everything.
func ParseName[E Enum](name string) (E, error) {
	var names []string
	values := E(0).Descriptor().Values()
	for i := range values.Len() {
		e := E(values.Get(i).Number())
		if e != 0 && Name(e) == name {
			return e, nil
		}
		names = append(names, Name(e))
	}
	return 0, recantpb.Invalidf("%.40q is not one of %s", name, strings.Join(names[1:], ", "))
}
