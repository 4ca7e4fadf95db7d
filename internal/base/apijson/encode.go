package apijson

import (
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Encode writes v and a newline. Each recantpb reply or row in v, at any depth, takes its public
// form, so v may be a message, a slice of them, or a caller's own struct that holds some.
func Encode(w io.Writer, v any) error {
	return json.MarshalEncode(jsontext.NewEncoder(w, encodeOptions), v)
}

// Marshal returns what Encode writes, without the newline.
func Marshal(v any) ([]byte, error) { return json.Marshal(v, encodeOptions) }

var encodeOptions = json.JoinOptions(
	// Values were checked when they were written, and must come back as they are.
	jsontext.PreserveRawStrings(true), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true),
	json.Deterministic(true),
	json.WithMarshalers(json.JoinMarshalers(
		as(errorForm), as(gapForm), as(refForm), as(scanRangeForm), as(recordForm), as(foundForm), as(changeForm),
		as(getForm), as(transactedForm), as(readForm), as(scanForm), as(auditForm), as(fieldChangeForm), as(summaryForm),
		as(signingKeyForm), as(checkpointForm), as(verificationForm), as(exportPageForm),
		as(backupCutForm), as(backupRowsForm), as(backupHistoryForm), as(backupImageForm), as(finishedBackupForm), as(readOnlyForm),
		as(selectorForm), as(rollbackForm), as(rollbacksForm), as(keyOutcomeForm), as(keyOutcomesForm),
		as(listedConflictForm), as(conflictsForm), as(conflictDetailForm),
		as(suspensionForm), as(suspensionsForm), as(tokenForm), as(signInChangeForm), as(vouchForm), as(recoveryPlanForm), as(recoveredForm), as(standbyStatusForm),
		guardForms,
		resolveForms, as(replayForm), as(indexForm), as(indexesForm), as(deletedIndexForm),
		as(routesForm), as(statusForm), as(joinTokenForm), as(nodeProgressForm), as(settingsForm), as(finalizedForm), as(partitionsForm),
	)),
)

// as encodes each M as its form.
func as[M, Form any](form func(*M) Form) *json.Marshalers {
	return json.MarshalToFunc(func(enc *jsontext.Encoder, m *M) error {
		return json.MarshalEncode(enc, form(m))
	})
}

// document returns a record's value for a field tagged omitzero. An empty one is absent.
func document(value []byte) jsontext.Value {
	if len(value) == 0 {
		return nil
	}
	return value
}

func mapped[From, To any](from []From, convert func(From) To) []To {
	to := make([]To, len(from))
	for i, item := range from {
		to[i] = convert(item)
	}
	return to
}
