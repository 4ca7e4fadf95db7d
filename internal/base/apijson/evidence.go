package apijson

import (
	"bytes"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// DecodeCreateCheckpoint decodes a request for a checkpoint.
func DecodeCreateCheckpoint(body []byte) (*recantpb.CreateCheckpointRequest, error) {
	var form struct {
		Previous jsontext.Value `json:"previous"`
	}
	err := Decode(body, &form)
	return &recantpb.CreateCheckpointRequest{Previous: form.Previous}, err
}

// DecodeVerify decodes a request to check history against a checkpoint.
func DecodeVerify(body []byte) (*recantpb.VerifyRequest, error) {
	var form struct {
		Checkpoint jsontext.Value `json:"checkpoint"`
		Key        name           `json:"key"`
	}
	err := Decode(body, &form)
	return &recantpb.VerifyRequest{Checkpoint: form.Checkpoint, Key: string(form.Key)}, err
}

// DecodeExport decodes a request for a page of an export.
func DecodeExport(body []byte) (*recantpb.ExportRequest, error) {
	var form struct {
		Filter filter `json:",embed"`
		Txn    name   `json:"txn"`
		Limit  uint32 `json:"limit"`
		Cursor string `json:"cursor"`
		Format string `json:"format"`
		Before bool   `json:"before"`
		Fields bool   `json:"fields"`
		Zone   string `json:"zone"`
	}
	err := Decode(body, &form)
	f := form.Filter
	return &recantpb.ExportRequest{
		Actors: f.Actor, Via: string(f.Via), Run: string(f.Run), Rollback: string(f.Rollback), Keys: f.Keys,
		Prefix: string(f.Prefix), From: uint64(f.From), To: uint64(f.To), Limit: form.Limit, Cursor: form.Cursor,
		Format: form.Format, Before: form.Before, Fields: form.Fields, Zone: form.Zone, Txn: string(form.Txn),
	}, err
}

func signingKeyForm(k *recantpb.SigningKey) any {
	return struct {
		Cluster string `json:"cluster"`
		Key     string `json:"key"`
	}{k.Cluster, k.Key}
}

func checkpointForm(c *recantpb.SignedCheckpoint) jsontext.Value { return c.Document }

func exportPageForm(p *recantpb.ExportPage) any {
	return struct {
		Lines    string          `json:"lines"`
		Cursor   string          `json:"cursor,omitzero"`
		Manifest jsontext.Value  `json:"manifest,omitzero"`
		Gaps     []*recantpb.Gap `json:"gaps,omitempty"`
	}{string(p.Lines), p.Cursor, document(p.Manifest), p.Gaps}
}

// EncodeExportPage is Encode for a page of an export. The encoder would hold all its lines twice more, as
// they are one string, so they are quoted a piece at a time.
func EncodeExportPage(w io.Writer, page *recantpb.ExportPage) error {
	const opening, pieceBytes = `{"lines":"`, 32 << 10
	var frame bytes.Buffer
	err := Encode(&frame, &recantpb.ExportPage{Cursor: page.Cursor, Manifest: page.Manifest, Gaps: page.Gaps})
	if err == nil {
		_, err = w.Write(frame.Next(len(opening)))
	}
	var quoted []byte
	for lines := page.Lines; len(lines) > 0 && err == nil; {
		end := min(len(lines), pieceBytes)
		for end < len(lines) && !utf8.RuneStart(lines[end]) {
			end++
		}
		quoted, _ = jsontext.AppendQuote(quoted[:0], lines[:end]) // it replaces bad UTF-8, as Encode does
		_, err = w.Write(quoted[1 : len(quoted)-1])
		lines = lines[end:]
	}
	if err == nil {
		_, err = frame.WriteTo(w)
	}
	return err
}

func verificationForm(v *recantpb.Verification) any {
	return struct {
		Intact          bool            `json:"intact"`
		Cut             version         `json:"cut"`
		Time            instant         `json:"time"`
		Changes         uint64          `json:"changes_checked"`
		ReplicasChecked uint32          `json:"replicas_checked"`
		Alterations     []any           `json:"alterations"`
		Unchecked       []any           `json:"unchecked"`
		Gaps            []*recantpb.Gap `json:"gaps,omitempty"`
		Torn            []any           `json:"torn,omitempty"`
		TornCount       uint64          `json:"torn_count,omitzero"`
	}{
		v.Intact, version(v.Cut), instant(v.Cut), v.Changes, v.ReplicasChecked, mapped(v.Alterations, alterationForm), mapped(v.Unchecked, uncheckedForm),
		v.Gaps, mapped(v.Torn, tornForm), v.TornCount,
	}
}

func tornForm(t *recantpb.TornTransaction) any {
	return struct {
		Txn     string `json:"txn"`
		Changes uint32 `json:"changes"`
		Kept    uint32 `json:"kept"`
	}{t.Txn, t.Changes, t.Kept}
}

func alterationForm(a *recantpb.Alteration) any {
	return struct {
		Node       string  `json:"node"`
		Shards     string  `json:"shards"`
		Kind       string  `json:"kind"`
		Version    version `json:"version,omitzero"`
		Key        string  `json:"key,omitzero"`
		Actor      string  `json:"actor,omitzero"`
		After      version `json:"after,omitzero"`
		UpTo       version `json:"up_to"`
		LaterSpans uint32  `json:"later_spans"`
	}{a.Node, a.Shards, a.Kind, version(a.Version), a.Key, a.Actor, version(a.After), version(a.UpTo), a.LaterSpans}
}

func uncheckedForm(u *recantpb.UncheckedReplica) any {
	return struct {
		Node   string `json:"node"`
		Shards string `json:"shards"`
		Reason string `json:"reason"`
	}{u.Node, u.Shards, u.Reason}
}
