package resolve

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

const resolutionPrefix = recantpb.SystemPrefix + "resolution/"

// resolutionDocument is a bulk resolution as it is stored and audited.
type resolutionDocument struct {
	ID        string         `json:"id"`
	Rollback  string         `json:"rollback"`
	State     string         `json:"state"`
	Filter    jsontext.Value `json:"filter"`
	Action    string         `json:"action"`
	AsOf      string         `json:"as_of"`
	Created   string         `json:"created"`
	DryRun    bool           `json:"dry_run,omitzero"`
	StartedBy string         `json:"started_by"`
	Via       string         `json:"via,omitzero"`
	Reason    string         `json:"reason,omitzero"`
	// Together says that linked conflicts are settled as one, if their keys are Within the prefixes of the starter's token.
	// It is Alone if the starter asked otherwise. A job from before format 3 has neither.
	Together bool     `json:"together,omitzero"`
	Within   []string `json:"within,omitempty"`
	Alone    bool     `json:"alone,omitzero"`
	// Request is a digest of the request that created it, to tell a retry from a reused key.
	Request string `json:"request"`
	// Totals are there once it has finished.
	Totals settledTotals `json:"totals,omitzero"`
}

type settledTotals struct {
	Resolved     uint64       `json:"resolved"`
	Changed      uint64       `json:"changed"`
	NotMergeable uint64       `json:"not_mergeable"`
	Linked       uint64       `json:"linked,omitzero"`
	Deleted      uint64       `json:"deleted,omitzero"`
	LostActors   names.Counts `json:"lost_actors,omitempty"`
	LostFields   names.Counts `json:"lost_fields,omitempty"`
}

func (t *settledTotals) add(s *pb.Settled) {
	t.Resolved += s.GetResolved()
	t.Changed += s.GetChanged()
	t.NotMergeable += s.GetNotMergeable()
	t.Linked += s.GetLinked()
	t.Deleted += s.GetDeleted()
	t.LostActors.Merge(s.GetLostActors())
	t.LostFields.Merge(s.GetLostFields())
}

// resolution is one version of a bulk resolution, with the text of its document parsed. Like a
// rollback, it is driven by the leader of its record's group, and each group keeps its own cursor.
type resolution struct {
	resolutionDocument
	version hlc.Timestamp
	state   recantpb.RollbackState
	filter  *recantpb.ConflictFilter
	action  recantpb.ResolveAction
	asOf    hlc.Timestamp
	created hlc.Timestamp
}

func (j *resolution) CreatedAt() hlc.Timestamp { return j.created }

func resolutionKey(rollback, job string) string { return resolutionPrefix + rollback + "/" + job }

func (j *resolution) key() string { return resolutionKey(j.Rollback, j.ID) }

func (j *resolution) atWork() bool { return j.state == record.Planning || j.state == record.Running }

func parseResolution(value []byte, version hlc.Timestamp) (*resolution, error) {
	j := &resolution{version: version}
	err := json.Unmarshal(value, &j.resolutionDocument, json.RejectUnknownMembers(true))
	var stateErr, filterErr, actionErr, asOfErr, createdErr error
	j.state, stateErr = apijson.ParseName[recantpb.RollbackState](j.State)
	j.filter, filterErr = apijson.DecodeConflictFilter(j.Filter)
	j.action, actionErr = apijson.ParseName[recantpb.ResolveAction](j.Action)
	j.asOf, asOfErr = hlc.Parse(j.AsOf)
	j.created, createdErr = hlc.Parse(j.Created)
	if err := cmp.Or(err, stateErr, filterErr, actionErr, asOfErr, createdErr); err != nil {
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "cannot read the resolution record with version %s: %v", version, err)
	}
	return j, nil
}

func (s *Resolver) loadResolution(ctx context.Context, rollback, job string) (*resolution, error) {
	stored, err := s.system.Read(ctx, resolutionKey(rollback, job), 0)
	if err != nil {
		return nil, err
	}
	if len(stored.GetValue()) == 0 {
		return nil, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "rollback %.40q has no resolution %.40q", rollback, job)
	}
	return parseResolution(stored.GetValue(), hlc.Timestamp(stored.GetVersion()))
}

// moveResolution stores j, with whatever else the caller has changed in it, in a new state.
func (s *Resolver) moveResolution(ctx context.Context, j resolution, state recantpb.RollbackState, by *pb.Author) (*resolution, error) {
	j.state, j.State, j.Action, j.AsOf = state, apijson.Name(state), apijson.Name(j.action), j.asOf.String()
	var err error
	j.version, err = s.system.Write(ctx, j.key(), j.version, j.resolutionDocument, by, j.Reason)
	return &j, err
}

// CreateResolution records a job that resolves every conflict that was open, and passed a filter, at
// one moment. The request has been validated. The work goes on after the call returns.
func (s *Resolver) CreateResolution(ctx context.Context, by records.Author, req *recantpb.CreateResolutionRequest) (*recantpb.Resolution, error) {
	j, err := newResolution(by, req)
	if err != nil {
		return nil, system.BeforeWriting(err)
	}
	if j.Alone = req.GetAlone(); !j.Alone {
		j.Together, j.Within = true, by.Prefixes
	}
	if by.IdempotencyKey != "" {
		if first, err := s.firstResolution(ctx, by, j); err == nil {
			return s.statusOfSame(ctx, first, j)
		} else if recantpb.CodeOf(err) != recantpb.Code_CODE_NOT_FOUND {
			return nil, system.BeforeWriting(err)
		}
	}
	if by.Refusal != nil {
		return nil, by.Refusal
	}
	stored, err := s.startResolution(ctx, by, j)
	if err == nil {
		return s.describeResolution(stored, settledTotals{}, 0), nil
	}
	if !errors.Is(err, system.ErrRaced) {
		return nil, err
	}
	if stored, err = s.loadResolution(ctx, j.Rollback, j.ID); err != nil {
		return nil, system.Unfinished(err, "resolution "+j.ID+" is recorded")
	}
	return s.statusOfSame(ctx, stored, j)
}

// newResolution returns a job as it was asked for.
func newResolution(by records.Author, req *recantpb.CreateResolutionRequest) (j resolution, err error) {
	author := system.AuthorOf(by)
	j = resolution{
		filter: cmp.Or(req.GetFilter(), &recantpb.ConflictFilter{}), action: req.GetAction(), asOf: hlc.Timestamp(req.GetAsOf()),
		resolutionDocument: resolutionDocument{
			ID:       resolutionID(req.GetId(), by.Subject, "", cmp.Or(by.IdempotencyKey, rand.Text())),
			Rollback: req.GetId(), DryRun: req.GetDryRun(), StartedBy: author.GetActor(), Via: author.GetVia(), Reason: req.GetReason(),
		},
	}
	if j.Filter, err = apijson.Marshal(j.filter); err != nil {
		return j, err
	}
	if len(j.Filter) > system.MaxPartBytes {
		return j, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "the filter takes %d bytes and the limit is %d", len(j.Filter), system.MaxPartBytes)
	}
	j.Request = system.Digest("%s %d %d %t %q", j.Filter, j.action, j.asOf, j.DryRun, j.Reason)
	if req.GetAlone() {
		j.Request = system.Digest("%s alone", j.Request)
	}
	return j, nil
}

// IsResolutionID reports whether a change's run has the form of a job's ID.
var IsResolutionID = regexp.MustCompile(`^rs-[0-9a-z]{12}$`).MatchString

// resolutionID takes an actor only to find a job of release 0.1.0, which had that in the ID.
func resolutionID(rollback, subject, actor, idempotencyKey string) string {
	return "rs-" + system.Digest("%q %q %q %q", rollback, subject, actor, idempotencyKey)
}

// firstResolution returns the job that the caller's idempotency key has created.
func (s *Resolver) firstResolution(ctx context.Context, by records.Author, j resolution) (*resolution, error) {
	first, err := s.loadResolution(ctx, j.Rollback, j.ID)
	if by.Actor == "" || recantpb.CodeOf(err) != recantpb.Code_CODE_NOT_FOUND {
		return first, err
	}
	return s.loadResolution(ctx, j.Rollback, resolutionID(j.Rollback, by.Subject, by.Actor, by.IdempotencyKey))
}

// statusOfSame refuses if the first job was created by another request.
func (s *Resolver) statusOfSame(ctx context.Context, first *resolution, wanted resolution) (*recantpb.Resolution, error) {
	if first.Request != wanted.Request || first.StartedBy != wanted.StartedBy {
		return nil, recantpb.Invalidf("this idempotency key was used for a different request, which created resolution %s", first.ID)
	}
	return s.resolutionStatusAfter(ctx, first)
}

// startResolution records a job or, for good, its refusal. It returns system.ErrRaced if another attempt has recorded it.
func (s *Resolver) startResolution(ctx context.Context, by records.Author, j resolution) (_ *resolution, err error) {
	if j.asOf, err = s.momentOf(ctx, by, j); err != nil && by.IdempotencyKey == "" {
		return nil, system.BeforeWriting(err)
	} else if err != nil {
		return nil, s.system.Refuse(ctx, j.key(), system.BeforeWriting(err))
	}
	state := record.Running
	if j.DryRun {
		state = record.Planning
	}
	by.After = max(by.After, j.asOf)
	j.Created = max(by.After, s.rt.Clock().Now()).String()
	return s.moveResolution(ctx, j, state, system.AuthorOf(by))
}

// momentOf checks that a job may start, and returns the moment whose conflicts it resolves.
func (s *Resolver) momentOf(ctx context.Context, by records.Author, j resolution) (hlc.Timestamp, error) {
	rec, pass, err := s.rollbacks.LoadReviewed(ctx, j.Rollback, j.asOf, j.action)
	if err != nil {
		return 0, err
	}
	// Only a job that has begun keeps to those rules. A list as of that moment now goes by the present ones, so this may have been reviewed by either.
	if pass.GetRepairs() != s.rollbacks.Traced(rec).GetRepairs() {
		return 0, record.ErrEarlierRules(rec.ID, j.asOf)
	}
	// A cancel is recorded before the groups have heard of it. This stops them.
	stopped, err := s.decider.SumTallies(ctx, rec)
	if err != nil {
		return 0, err
	}
	if j.asOf != 0 && j.asOf < stopped.DecidedAt {
		return 0, recantpb.Invalidf("rollback %s was still deciding keys at %s; review its conflicts again, and give that list's as_of", rec.ID, j.asOf)
	}
	if !j.DryRun {
		if err := s.suspensions.CheckNotSuspended(ctx, by); err != nil {
			return 0, err
		}
	}
	if j.asOf != 0 {
		return j.asOf, s.rt.Clock().Admit(ctx, j.asOf)
	}
	return s.system.Now(ctx, max(by.After, rec.Version))
}

// GetResolution returns a job's status.
func (s *Resolver) GetResolution(ctx context.Context, _ records.Author, req *recantpb.GetResolutionRequest) (*recantpb.Resolution, error) {
	j, err := s.loadResolution(ctx, req.GetId(), req.GetJob())
	if err != nil {
		return nil, err
	}
	return s.resolutionStatus(ctx, j)
}

// CancelResolution ends a job. Once it has returned, no group writes another of the job's resolves.
func (s *Resolver) CancelResolution(ctx context.Context, by records.Author, req *recantpb.CancelResolutionRequest) (*recantpb.Resolution, error) {
	for {
		j, err := s.loadResolution(ctx, req.GetId(), req.GetJob())
		switch {
		case err != nil:
			return nil, system.BeforeWriting(err)
		case j.atWork():
			j, err = s.moveResolution(ctx, *j, record.Cancelled, system.AuthorOf(by))
		case j.state != record.Cancelled:
			return nil, recantpb.Invalidf("resolution %s is already %s; a rollback of the run %[1]s undoes whatever it wrote", j.ID, j.State)
		}
		if err == nil {
			return s.resolutionStatusAfter(ctx, j)
		}
		if !errors.Is(err, system.ErrRaced) {
			return nil, err
		}
	}
}

// ListResolutions returns a page of a rollback's jobs, newest first.
func (s *Resolver) ListResolutions(ctx context.Context, by records.Author, req *recantpb.ListResolutionsRequest) (*recantpb.ListResolutionsResponse, error) {
	if _, err := s.rollbacks.Load(ctx, req.GetId()); err != nil {
		return nil, err
	}
	page, next, err := system.NewestFirst(ctx, s.system, by, resolutionKey(req.GetId(), ""), req, parseResolution)
	if err != nil {
		return nil, err
	}
	resp := &recantpb.ListResolutionsResponse{Cursor: next}
	for _, j := range page {
		status, err := s.resolutionStatus(ctx, j)
		if err != nil {
			return nil, err
		}
		resp.Resolutions = append(resp.Resolutions, status)
	}
	return resp, nil
}

func (s *Resolver) resolutionStatusAfter(ctx context.Context, j *resolution) (*recantpb.Resolution, error) {
	status, err := s.resolutionStatus(ctx, j)
	if err != nil {
		return nil, system.Unfinished(err, "resolution "+j.ID+" is recorded as "+j.State)
	}
	return status, nil
}

// resolutionStatus also makes sure that every group has stopped a job that is cancelled.
func (s *Resolver) resolutionStatus(ctx context.Context, j *resolution) (*recantpb.Resolution, error) {
	if j.state == record.Planned || j.state == record.Complete {
		return s.describeResolution(j, j.Totals, s.rt.Layout().Shards), nil
	}
	req := &pb.SettledRequest{Job: j.ID}
	if j.state == record.Cancelled {
		req.Fence = uint64(j.version)
	}
	progress, err := s.settled.CallEvery(ctx, req)
	if err != nil {
		return nil, err
	}
	var sum settledTotals
	var shardsDone uint32
	for g, settled := range progress {
		sum.add(settled)
		s.rt.Clock().Observe(hlc.Timestamp(settled.GetSettledAt()))
		if settled.GetDone() {
			shardsDone += s.rt.Layout().ShardCount(g)
		}
	}
	return s.describeResolution(j, sum, shardsDone), nil
}

func (s *Resolver) describeResolution(j *resolution, sum settledTotals, shardsDone uint32) *recantpb.Resolution {
	skipped := sum.Changed + sum.NotMergeable + sum.Linked
	return &recantpb.Resolution{
		Id: j.ID, Rollback: j.Rollback, State: j.state, Filter: j.filter, Action: j.action, AsOf: uint64(j.asOf), DryRun: j.DryRun, Alone: j.Alone,
		StartedBy: j.StartedBy, Reason: j.Reason, ShardsDone: shardsDone, Shards: s.rt.Layout().Shards,
		Counts: &recantpb.ResolutionCounts{
			Matched: sum.Resolved + skipped, Resolved: sum.Resolved, Skipped: skipped, Changed: sum.Changed, NotMergeable: sum.NotMergeable, Linked: sum.Linked,
		},
		LostActors: sum.LostActors.Sorted(), LostFields: sum.LostFields.Sorted(), Deleted: sum.Deleted,
	}
}

// driveResolution does what one version of a job's record calls for. It can be repeated from any point.
func (s *Resolver) driveResolution(ctx context.Context, _ *term.Term, value []byte, version hlc.Timestamp) error {
	j, err := parseResolution(value, version)
	if err != nil {
		return err
	}
	if !j.atWork() {
		_, err := s.resolutionStatus(ctx, j)
		return err
	}
	starter := func() *pb.Author { return &pb.Author{Actor: j.StartedBy, Via: j.Via} }
	rec, pass, err := s.rollbacks.LoadReviewed(ctx, j.Rollback, j.asOf, j.action)
	if recantpb.CodeOf(err) == recantpb.Code_CODE_INVALID { // it was accepted before an upgrade
		j.Reason = strings.TrimSpace(j.Reason + " (cancelled by the upgrade; review the conflicts again)")
		return s.finishResolution(ctx, j, record.Cancelled, starter())
	} else if err != nil {
		return err
	}
	if err := s.trace.Await(ctx, pass, j.asOf); err != nil {
		return err
	}
	filter := proto.CloneOf(j.filter)
	filter.State = open
	progress := fanout.UntilDone(ctx, s.terms, j.key(), s.rt.Layout().AllGroups(), s.settle, &pb.SettleRequest{
		Scope: &pb.Scope{Pass: pass, Targets: rec.Targets(), AsOf: uint64(j.asOf), Filter: filter, Caller: j.ID},
		Job:   j.ID, Action: j.action, Dry: j.DryRun, Order: uint64(j.version), Author: starter(), Reason: j.Reason, Together: j.Together, Within: j.Within,
	})
	if err := ctx.Err(); err != nil {
		return err
	}
	if j.Together { // a group that was done may since have had keys resolved in another's set
		final, err := s.settled.CallEvery(ctx, &pb.SettledRequest{Job: j.ID})
		if progress = slices.Collect(maps.Values(final)); err != nil {
			return err
		}
	}
	end, state := starter(), record.Complete
	for _, settled := range progress {
		j.Totals.add(settled)
		end.After = max(end.GetAfter(), settled.GetSettledAt())
	}
	if j.DryRun {
		state = record.Planned
	}
	return s.finishResolution(ctx, j, state, end)
}

// finishResolution leaves alone a job whose record has moved on.
func (s *Resolver) finishResolution(ctx context.Context, j *resolution, state recantpb.RollbackState, by *pb.Author) error {
	if _, err := s.moveResolution(ctx, *j, state, by); !errors.Is(err, system.ErrRaced) {
		return err
	}
	return nil
}
