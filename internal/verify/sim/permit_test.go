package sim

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

// scanAt follows a scan at the moment of another's first page, and returns its keys and the gaps that it names.
func scanAt(via *machine, prefix string, first *recantpb.ScanResponse) (keys []string, gaps []*recantpb.Gap, _ error) {
	for req := (&recantpb.ScanRequest{Prefix: prefix, AsOf: first.AsOf, Permit: first.Permit, Limit: 4}); ; {
		page, err := call(via, api.Scan, req)
		for _, record := range page.GetRecords() {
			keys = append(keys, record.Key)
		}
		if gaps, req.Cursor = append(gaps, page.GetGaps()...), page.GetCursor(); req.Cursor == "" {
			return keys, gaps, err
		}
	}
}

func (s *scenario) limitedReader() *recantpb.IssueTokenResponse {
	return answer(s, api.IssueToken, &recantpb.IssueTokenRequest{Subject: "ann", Roles: []string{"reader"}, Prefixes: []string{"claim/", "policy/"}})
}

func TestAPermitOutlastsItsNodeAndASplitButNotItsToken(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		giver, other, reader := s.machines[0], s.machines[1], s.limitedReader()
		s.write(giver, 10)
		var want []string
		for _, ref := range s.acked {
			want = append(want, ref.Key)
		}
		slices.Sort(want)
		first, err := call(giver.bearer(reader.Token), api.Scan, &recantpb.ScanRequest{Prefix: "claim/"})
		s.must(err)
		s.write(giver, 5)
		s.splitInto(2)
		s.awaitGroups(2)
		giver.kill()
		s.await(func() error { _, err := s.tryWrite(other); return err })
		if keys, _, err := scanAt(other.bearer(reader.Token), "policy/", first); err != nil || !slices.Equal(keys, want) {
			t.Errorf("the second scan has %v, %v, want %v", keys, err, want)
		}
		if _, _, err := scanAt(other.bearer(reader.Token), "", first); recantpb.CodeOf(err) != recantpb.Code_CODE_FORBIDDEN {
			t.Errorf("a scan beyond the token's prefixes: %v", err)
		}
		giver.start()
		s.awaitHealth()
		answer(s, api.Revoke, &recantpb.RevokeRequest{Id: reader.Id})
		if _, _, err := scanAt(other.bearer(reader.Token), "policy/", first); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
			t.Errorf("a scan with a revoked token: %v", err)
		}
	})
}

// The first scan saw writes that are then lost. The second cannot agree with it, and must say so.
func TestAPermitForAMomentInAGapNamesTheGap(t *testing.T) {
	runScenario(t, twoTrios(), func(s *scenario) {
		via, old, reader := s.machines[0], s.machines[3:], s.limitedReader()
		putBack := s.copyDisks(old...)
		s.write(via, 20)
		first, err := call(via.bearer(reader.Token), api.Scan, &recantpb.ScanRequest{Prefix: "policy/"})
		s.must(err)
		putBack()
		old[1].lose(dataDir)
		old[2].lose(dataDir)
		s.startForVouch(old...)
		s.recover(via)
		keys, gaps, err := scanAt(via.bearer(s.limitedReader().Token), "policy/", first)
		if err != nil || len(keys) >= len(first.Records) || len(gaps) == 0 {
			t.Errorf("of %d keys, the second scan has %d, with the gaps %v: %v", len(first.Records), len(keys), gaps, err)
		}
	})
}
