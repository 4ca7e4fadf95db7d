package sim

import (
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnOutageIsLoggedUnderItsErrorsIDAndCannotFloodTheLog(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 5, 5), func(s *scenario) {
		dead, survivor, _ := s.stopOneGroup(func(*machine) {})
		time.Sleep(5 * time.Second)
		key := s.keyInGroup("policy/", 0)
		write := func() *recantpb.Error {
			reply, err := call(survivor, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("1"), Overwrite: true}}})
			if err != nil {
				return recantpb.AsError(err, 0)
			}
			return reply.Results[0].Error
		}
		failure := write()
		line := regexp.MustCompile(`a call failed.*request=` + failure.GetRequestId() + ` .*`).FindString(s.diary.String())
		if !strings.Contains(line, "for a leader or a replica of "+s.layout.Describe(0)) || !strings.Contains(failure.Error(), "(request ") {
			t.Errorf("the error is %v, and its line %q", failure, line)
		}
		var crowd sync.WaitGroup
		for range 200 {
			crowd.Go(func() { _ = write() })
		}
		crowd.Wait()
		_ = write()
		if log := s.diary.String(); strings.Count(log, "a call failed") > 70 || !strings.Contains(log, "left_out=") {
			t.Errorf("202 failures gave %d lines, of which %d count those left out", strings.Count(log, "a call failed"), strings.Count(log, "left_out="))
		}
		for _, m := range dead {
			m.start()
		}
	})
}
