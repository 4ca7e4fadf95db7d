package recantpb

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestAStatusFitsInStockTrailers(t *testing.T) {
	key := strings.Repeat("\x01", MaxKeyBytes)
	refusal := Errorf(Code_CODE_EXISTS, "the record %q exists%s", key, strings.Repeat("é", 300))
	refusal.Key = key
	status := refusal.GRPCStatus()
	if size := 3*len(status.Message()) + proto.Size(status.Proto())*4/3; size > 7<<10 {
		t.Errorf("it may take %d bytes", size)
	}
	if got := AsError(status.Err(), Code_CODE_UNAVAILABLE); got.Key != key || !strings.Contains(got.Message, "exists") || len(refusal.Message) < 4*len(key) {
		t.Errorf("it arrives as %.80v, or was changed where it lay", got)
	}
}
