package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// One replica's copy ends after another's log. The only replica with the entries between them then dies.
func TestAReplicaThatLagsCatchesUpFromOneThatHeals(t *testing.T) {
	slow.Test(t)
	runAged(t, func(s *scenario) {
		whole, others := s.roles()
		lagging, healing := others[0], others[1]
		defer s.cut(set(lagging), set(whole))()
		s.write(whole, 3)
		release := healing.replaceDisk()
		whole.kill()
		release()
		time.Sleep(20 * time.Second)
		_, err := s.tryWrite(healing)
		succeed(s.t, err)
		whole.start()
	})
}
