package apijson

import (
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// DecodeBeginBackup decodes a request for a backup's cut.
func DecodeBeginBackup(body []byte) (*recantpb.BeginBackupRequest, error) {
	var form struct {
		SignRows bool `json:"sign_rows"`
	}
	err := Decode(body, &form)
	return &recantpb.BeginBackupRequest{SignRows: form.SignRows}, err
}

// DecodeBackupRows decodes a request for a page of a backup's rows.
func DecodeBackupRows(body []byte) (*recantpb.ReadBackupRowsRequest, error) {
	var form struct {
		Cursor string `json:"cursor"`
		Renew  bool   `json:"renew"`
	}
	err := Decode(body, &form)
	return &recantpb.ReadBackupRowsRequest{Cursor: form.Cursor, Renew: form.Renew}, err
}

// DecodeBackupHistory decodes a request for a page of a backup's history.
func DecodeBackupHistory(body []byte) (*recantpb.ReadBackupHistoryRequest, error) {
	var form struct {
		Group uint32  `json:"group"`
		After version `json:"after"`
		UpTo  version `json:"up_to"`
	}
	err := Decode(body, &form)
	return &recantpb.ReadBackupHistoryRequest{Group: form.Group, After: uint64(form.After), UpTo: uint64(form.UpTo)}, err
}

// DecodeBackupImage decodes a request for a page of a group's image.
func DecodeBackupImage(body []byte) (*recantpb.ReadBackupImageRequest, error) {
	var form struct {
		Group  uint32         `json:"group"`
		After  jsontext.Value `json:"after"`
		Cursor string         `json:"cursor"`
	}
	err := Decode(body, &form)
	return &recantpb.ReadBackupImageRequest{Group: form.Group, After: form.After, Cursor: form.Cursor}, err
}

func backupImageForm(m *recantpb.BackupImage) any {
	return struct {
		Data   []byte         `json:"data"`
		Ends   uint32         `json:"ends,omitzero"`
		Bundle []byte         `json:"bundle,omitzero"`
		Signed jsontext.Value `json:"signed,omitzero"`
		Cursor string         `json:"cursor,omitzero"`
	}{m.Data, m.Ends, m.Bundle, m.Signed, m.Cursor}
}

func backupCutForm(c *recantpb.BackupCut) any {
	return struct {
		Checkpoint jsontext.Value `json:"checkpoint"`
		RowCursors []string       `json:"row_cursors"`
	}{c.Checkpoint, c.RowCursors}
}

func backupRowsForm(r *recantpb.BackupRows) any {
	return struct {
		Data   []byte         `json:"data"`
		Cursor string         `json:"cursor,omitzero"`
		Signed jsontext.Value `json:"signed,omitzero"`
	}{r.Data, r.Cursor, r.Signed}
}

func backupHistoryForm(h *recantpb.BackupHistory) any {
	return struct {
		Data    []byte  `json:"data"`
		Reached version `json:"reached"`
	}{h.Data, version(h.Reached)}
}

// DecodeFinishBackup decodes the news that a backup is stored whole.
func DecodeFinishBackup(body []byte) (*recantpb.FinishBackupRequest, error) {
	var form struct {
		Cut version `json:"cut"`
	}
	err := Decode(body, &form)
	return &recantpb.FinishBackupRequest{Cut: uint64(form.Cut)}, err
}

func finishedBackupForm(f *recantpb.FinishedBackup) any {
	return struct {
		Newest version `json:"newest"`
	}{version(f.Newest)}
}

// DecodeSetReadOnly decodes an order to refuse changes, or to take them again.
func DecodeSetReadOnly(body []byte) (*recantpb.SetReadOnlyRequest, error) {
	var form struct {
		ReadOnly *bool  `json:"read_only"`
		Reason   string `json:"reason"`
	}
	if err := Decode(body, &form); err != nil {
		return nil, err
	}
	if form.ReadOnly == nil {
		return nil, recantpb.Invalidf("read_only must be true or false")
	}
	return &recantpb.SetReadOnlyRequest{ReadOnly: *form.ReadOnly, Reason: form.Reason}, nil
}

func readOnlyForm(s *recantpb.ReadOnlyState) any {
	return struct {
		ReadOnly bool    `json:"read_only"`
		Version  version `json:"version,omitzero"`
	}{s.ReadOnly, version(s.Version)}
}
