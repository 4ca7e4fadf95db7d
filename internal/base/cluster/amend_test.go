package cluster

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/strict"
)

// fill sets every part of a value.
func fill(v reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key)
		fill(value)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case reflect.String:
		v.SetString("x")
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(2).Convert(v.Type()))
	}
}

func threeNodes() *Layout {
	return &Layout{
		ID: "cluster", Version: 1, Shards: 8, Ranges: EvenRanges(8, 2), Groups: [][]NodeID{{1}, {2}}, Control: []NodeID{1},
		Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3}},
	}
}

func textOf(t *testing.T, v any) []byte {
	t.Helper()
	text, err := json.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestAnEditOfAnyFieldReachesPeersOrIsRefused(t *testing.T) {
	split := func(l *Layout) { l.PlanSplit(0); l.Split(0) }
	// These fields must agree with others. The rest, and so any new one, are set by themselves.
	edits := map[string]func(*Layout){
		"Version": func(l *Layout) { l.LeastGroups++ },
		"Nodes":   func(l *Layout) { l.Nodes[2].Dead = true },
		"Groups":  func(l *Layout) { l.Place(1, []NodeID{3}) },
		"Placed":  func(l *Layout) { l.Place(0, []NodeID{3}) },
		"Control": func(l *Layout) { l.Place(ControlGroup, []NodeID{3}) },
		"Planned": func(l *Layout) { l.PlanSplit(0) },
		"Ranges":  split, "Former": split, "Dividing": split,
	}
	fixed := []string{"ID", "Shards", "Epoch", "Recoveries", "InheritedGaps", "LogEnds"}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Layout]()) {
		t.Run(field.Name, func(t *testing.T) {
			l := threeNodes()
			next, err := l.Amend(func(draft *Layout) error {
				if edit := edits[field.Name]; edit != nil {
					edit(draft)
				} else {
					fill(reflect.ValueOf(draft).Elem().FieldByIndex(field.Index))
				}
				return nil
			})
			if refused := err != nil; refused != slices.Contains(fixed, field.Name) {
				t.Fatalf("the edit returned the error %v", err)
			} else if refused {
				return
			}
			if next == l {
				t.Fatal("the edit was dropped")
			}
			var sent Changes
			if err := strict.JSON(textOf(t, next.Since(l.Version)), &sent); err != nil {
				t.Fatal(err)
			}
			peers, err := l.With(&sent)
			if err != nil {
				t.Fatal(err)
			}
			if got, want := string(textOf(t, peers)), string(textOf(t, next)); got != want {
				t.Errorf("a peer has\n%s\nand the leader\n%s", got, want)
			}
		})
	}
}

// Release 0.4.0 refuses changes that have any other name.
func TestChangesLeaveOutWhatIsFixedOrLarge(t *testing.T) {
	l := threeNodes()
	l.Recoveries, l.LogEnds, l.InheritedGaps = []Recovery{{Epoch: 1}}, []Gap{{Epoch: 1}}, 1
	var sent map[string]any
	if err := json.Unmarshal(textOf(t, l.Since(1)), &sent); err != nil {
		t.Fatal(err)
	}
	if got, want := slices.Sorted(maps.Keys(sent)), []string{"from", "replace_after_ns", "version"}; !slices.Equal(got, want) {
		t.Errorf("the changes have %q, want %q", got, want)
	}
}
