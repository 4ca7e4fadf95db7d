package apijson

import "github.com/harbor-mutual/recant/recantpb"

// DecodePlanRecovery decodes a request for a recovery's plan.
func DecodePlanRecovery(body []byte) (*recantpb.PlanRecoveryRequest, error) {
	var form struct {
		LeaveOut []string `json:"leave_out"`
		Shift    string   `json:"shift"`
	}
	err := Decode(body, &form)
	return &recantpb.PlanRecoveryRequest{LeaveOut: form.LeaveOut, Shift: form.Shift}, err
}

// DecodeRecover decodes a request to apply one.
func DecodeRecover(body []byte) (*recantpb.RecoverRequest, error) {
	var form struct {
		Plan       string   `json:"plan"`
		LeaveOut   []string `json:"leave_out"`
		AcceptLoss bool     `json:"accept_loss"`
		Reason     string   `json:"reason"`
		Shift      string   `json:"shift"`
		Tokens     string   `json:"tokens"`
	}
	err := Decode(body, &form)
	return &recantpb.RecoverRequest{Plan: form.Plan, LeaveOut: form.LeaveOut, AcceptLoss: form.AcceptLoss, Reason: form.Reason, Shift: form.Shift, Tokens: form.Tokens}, err
}

func recoveryPlanForm(p *recantpb.RecoveryPlan) any {
	return struct {
		ID          string   `json:"id"`
		Epoch       uint64   `json:"epoch"`
		Nodes       []string `json:"nodes"`
		Fenced      []string `json:"fenced"`
		Loses       bool     `json:"loses"`
		VoidsTokens bool     `json:"voids_tokens,omitzero"`
		Finalizes   bool     `json:"finalizes,omitzero"`
		Cut         version  `json:"cut,omitzero"`
		LagS        float64  `json:"lag_s,omitzero"`
		Groups      []any    `json:"groups"`
	}{p.Id, p.Epoch, p.Nodes, p.Fenced, p.Loses, p.VoidsTokens, p.Finalizes, version(p.Cut), p.LagS, mapped(p.Groups, groupPlanForm)}
}

func groupPlanForm(g *recantpb.GroupPlan) any {
	return struct {
		FirstShard     uint32   `json:"first_shard"`
		LastShard      uint32   `json:"last_shard"`
		Verdict        string   `json:"verdict"`
		Source         string   `json:"source"`
		Replicas       []string `json:"replicas"`
		Trusted        []string `json:"trusted,omitempty"`
		Why            string   `json:"why,omitzero"`
		KeptTo         version  `json:"kept_to,omitzero"`
		LacksHistoryTo version  `json:"lacks_history_to,omitzero"`
	}{g.FirstShard, g.LastShard, g.Verdict, g.Source, g.Replicas, g.Trusted, g.Why, version(g.KeptTo), version(g.LacksHistoryTo)}
}

func recoveredForm(r *recantpb.RecoverResponse) any {
	return struct {
		Plan  *recantpb.RecoveryPlan `json:"plan"`
		Token string                 `json:"token,omitzero"`
	}{r.Plan, r.Token}
}

func standbyStatusForm(s *recantpb.StandbyStatus) any {
	return struct {
		Ready      bool    `json:"ready"`
		Lacking    string  `json:"lacking,omitzero"`
		Cut        version `json:"cut,omitzero"`
		LagS       float64 `json:"lag_s"`
		Incomplete string  `json:"incomplete,omitzero"`
		HeldBy     string  `json:"held_by,omitzero"`
	}{s.Ready, s.Lacking, version(s.Cut), s.LagS, s.Incomplete, s.HeldBy}
}
