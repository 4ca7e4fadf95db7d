package apijson

import (
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func suspensionForm(s *recantpb.Suspension) any {
	return struct {
		Actor     string  `json:"actor"`
		Suspended bool    `json:"suspended"`
		Reason    string  `json:"reason,omitzero"`
		By        string  `json:"by,omitzero"`
		Version   version `json:"version,omitzero"`
		Time      instant `json:"time,omitzero"`
		Standby   string  `json:"standby,omitzero"`
	}{s.Actor, s.Suspended, s.Reason, s.By, version(s.Version), instant(s.Version), s.Standby}
}

func suspensionsForm(r *recantpb.ListSuspensionsResponse) any {
	return struct {
		Suspensions []*recantpb.Suspension `json:"suspensions"`
	}{r.Suspensions}
}

func tokenForm(r *recantpb.IssueTokenResponse) any {
	return struct {
		Token   string    `json:"token"`
		ID      string    `json:"id"`
		Expires time.Time `json:"expires"`
	}{r.Token, r.Id, time.Unix(r.ExpiresUnixS, 0).UTC()}
}

func vouchForm(r *recantpb.VouchResponse) any {
	return struct {
		Shards       uint32   `json:"shards"`
		Risk         string   `json:"risk,omitzero"`
		Nodes        []string `json:"nodes,omitempty"`
		StillWaiting []string `json:"still_waiting,omitempty"`
	}{r.Shards, r.Risk, r.Nodes, r.StillWaiting}
}

func routesForm(r *recantpb.RoutesResponse) any {
	type node struct {
		Name string `json:"name"`
		GRPC string `json:"grpc"`
		HTTP string `json:"http"`
	}
	type group struct {
		FirstShard uint32   `json:"first_shard"`
		Replicas   []uint32 `json:"replicas"`
	}
	nodeForm := func(n *recantpb.NodeAddress) node { return node{n.Name, n.Grpc, n.Http} }
	return struct {
		Shards       uint32   `json:"shards"`
		Nodes        []node   `json:"nodes"`
		Groups       []group  `json:"groups"`
		RoutesEpoch  uint64   `json:"routes_epoch"`
		Partitions   []string `json:"partitions,omitempty"`
		StandbyNodes []node   `json:"standby_nodes,omitempty"`
		Epoch        uint64   `json:"epoch,omitzero"`
	}{
		r.Shards,
		mapped(r.Nodes, nodeForm),
		mapped(r.Groups, func(g *recantpb.GroupRoute) group { return group{g.FirstShard, g.Replicas} }),
		r.RoutesEpoch, r.Partitions, mapped(r.StandbyNodes, nodeForm), r.Epoch,
	}
}

func statusForm(r *recantpb.StatusResponse) any {
	return struct {
		Cluster         string                  `json:"cluster"`
		Shards          uint32                  `json:"shards"`
		ShardsAvailable uint32                  `json:"shards_available"`
		Nodes           []any                   `json:"nodes"`
		Groups          []any                   `json:"groups"`
		Control         any                     `json:"control,omitzero"`
		LayoutVersion   uint64                  `json:"layout_version,omitzero"`
		Format          uint32                  `json:"format,omitzero"`
		Epoch           uint64                  `json:"epoch,omitzero"`
		Settings        *recantpb.Settings      `json:"settings,omitzero"`
		Advice          []string                `json:"advice,omitempty"`
		Standby         *recantpb.StandbyStatus `json:"standby,omitzero"`
	}{
		r.Cluster, r.Shards, r.ShardsAvailable, mapped(r.Nodes, nodeStatusForm), mapped(r.Groups, groupStatusForm),
		controlStatusForm(r.Control), r.LayoutVersion, r.Format, r.Epoch, r.Settings, r.Advice, r.Standby,
	}
}

func controlStatusForm(g *recantpb.GroupStatus) any {
	if g == nil {
		return nil
	}
	return struct {
		Leader        string `json:"leader,omitzero"`
		Replicas      []any  `json:"replicas"`
		Moving        bool   `json:"moving,omitzero"`
		SharesMachine bool   `json:"shares_machine,omitzero"`
	}{g.Leader, mapped(g.Replicas, replicaStatusForm), g.Moving, g.SharesMachine}
}

func nodeStatusForm(n *recantpb.NodeStatus) any {
	return struct {
		Name           string  `json:"name"`
		Zone           string  `json:"zone"`
		Up             bool    `json:"up"`
		ClockOffsetMs  float64 `json:"clock_offset_ms"`
		ShardsLed      uint32  `json:"shards_led"`
		DiskFreeBytes  uint64  `json:"disk_free_bytes"`
		DiskFull       bool    `json:"disk_full"`
		StoredBytes    uint64  `json:"stored_bytes"`
		CPUS           float64 `json:"cpu_s"`
		Elections      uint64  `json:"elections"`
		Machine        string  `json:"machine,omitzero"`
		State          string  `json:"state,omitzero"`
		Dead           bool    `json:"dead,omitzero"`
		ShardsHeld     uint32  `json:"shards_held"`
		Peers          uint32  `json:"peers"`
		Release        string  `json:"release,omitzero"`
		OldestFormat   uint32  `json:"oldest_format,omitzero"`
		NewestFormat   uint32  `json:"newest_format,omitzero"`
		ClockDoubtMs   float64 `json:"clock_doubt_ms,omitzero"`
		WaitingForTime string  `json:"waiting_for_time,omitzero"`
		ArchivedBytes  uint64  `json:"archived_bytes,omitzero"`
		ArchiveProblem string  `json:"archive_problem,omitzero"`
		UncopiedBytes  uint64  `json:"uncopied_bytes,omitzero"`
		Epoch          uint64  `json:"epoch,omitzero"`
		Frozen         bool    `json:"frozen,omitzero"`
		Fenced         string  `json:"fenced,omitzero"`
		Standby        bool    `json:"standby,omitzero"`
	}{
		n.Name, n.Zone, n.Up, n.ClockOffsetMs, n.ShardsLed, n.DiskFreeBytes, n.DiskFull, n.StoredBytes, n.CpuS, n.Elections,
		n.Machine, n.State, n.Dead, n.ShardsHeld, n.Peers, n.Release, n.OldestFormat, n.NewestFormat, n.ClockDoubtMs, n.WaitingForTime,
		n.ArchivedBytes, n.ArchiveProblem, n.UncopiedBytes, n.Epoch, n.Frozen, n.Fenced, n.Standby,
	}
}

func groupStatusForm(g *recantpb.GroupStatus) any {
	return struct {
		FirstShard    uint32 `json:"first_shard"`
		LastShard     uint32 `json:"last_shard"`
		Leader        string `json:"leader,omitzero"`
		Replicas      []any  `json:"replicas"`
		Moving        bool   `json:"moving,omitzero"`
		SharesMachine bool   `json:"shares_machine,omitzero"`
	}{g.FirstShard, g.LastShard, g.Leader, mapped(g.Replicas, replicaStatusForm), g.Moving, g.SharesMachine}
}

func replicaStatusForm(r *recantpb.ReplicaStatus) any {
	return struct {
		Node         string   `json:"node"`
		State        string   `json:"state"`
		Term         uint64   `json:"term"`
		AppliedIndex uint64   `json:"applied_index"`
		WaitingFor   []string `json:"waiting_for,omitempty"`
		NeedsVouch   bool     `json:"needs_vouch,omitzero"`
		Format       uint32   `json:"format,omitzero"`
	}{r.Node, r.State, r.Term, r.AppliedIndex, r.WaitingFor, r.NeedsVouch, r.Format}
}
