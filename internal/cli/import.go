package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	importBatchLines = 5000
	importBatchBytes = 8 << 20
	// maxReportedLines bounds the failures that the JSON result lists. Standard error has them all.
	maxReportedLines = 1000
)

func (a *app) importCommand() *cobra.Command {
	var defaults client.Write
	cmd := &cobra.Command{
		Use: "import [FILE]", Short: "Write records from JSON Lines", Args: takes(0, 1),
		Long: `Write records from JSON Lines in FILE or on standard input.

A line is a record, {"key":…,"value":…}, as "recant scan --format jsonl" prints them, or a write
with an "op", as in POST /v1/write. Records are only created, unless --overwrite is given.

A line that fails is reported with its number, and the rest go on. Lines for one key apply in order.`,
		Example: `  recant import policies.jsonl --run load-2027-03
  recant rollback start --run load-2027-03 --reason "wrong file"`,
	}
	cmd.Flags().BoolVar(&defaults.Overwrite, "overwrite", false, "let records replace those that exist")
	annotationFlags(cmd, &defaults)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		input := a.stdin
		if len(args) > 0 && args[0] != "-" {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
		}
		report := importReport{Failures: []lineFailure{}}
		err := a.importLines(ctx, c, input, defaults, &report)
		err = cmp.Or(err, a.result(report, func() {
			a.printf("%s written, %d failed\n", counted(report.Written, "line"), report.Failed)
		}))
		if err == nil && report.Failed > 0 {
			return exitStatus(exitFailure)
		}
		return err
	})
}

type importReport struct {
	Written  int           `json:"written"`
	Failed   int           `json:"failed"`
	Failures []lineFailure `json:"failures"`
}

type lineFailure struct {
	Line  int             `json:"line"`
	Key   string          `json:"key,omitzero"`
	Error *recantpb.Error `json:"error"`
}

// importLine is a decoded line: a write, or why it is not one.
type importLine struct {
	number int
	write  client.Write
	err    error
}

// importLines writes one batch while the next is decoded.
func (a *app) importLines(ctx context.Context, c *client.Client, input io.Reader, defaults client.Write, report *importReport) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches, readErr := make(chan []importLine), make(chan error, 1)
	go func() {
		readErr <- readBatches(input, defaults, func(batch []importLine) bool {
			select {
			case batches <- batch:
				return true
			case <-ctx.Done():
				return false
			}
		})
	}()
	for done := 0; ; {
		select {
		case batch := <-batches:
			done = batch[len(batch)-1].number
			if !a.importBatch(ctx, c, batch, report) {
				return fmt.Errorf("stopped after line %d; later lines were not sent", done)
			}
			a.progressf("%d written, %d failed", report.Written, report.Failed)
		case err := <-readErr:
			return cmp.Or(err, ctx.Err())
		case <-ctx.Done():
			return fmt.Errorf("interrupted after line %d; later lines were not sent", done)
		}
	}
}

// importBatch reports false after a failure that the lines to come would share.
func (a *app) importBatch(ctx context.Context, c *client.Client, batch []importLine, report *importReport) (goOn bool) {
	writes := make([]client.Write, 0, len(batch))
	for _, line := range batch {
		if line.err == nil {
			writes = append(writes, line.write)
		}
	}
	results, goOn := c.Write(ctx, writes), true
	for _, line := range batch {
		if line.err == nil {
			line.err, results = results[0].Err, results[1:]
		}
		if line.err == nil {
			report.Written++
			continue
		}
		failure := recantpb.AsError(line.err, client.CodeInvalid)
		a.notef("line %d: %s", line.number, failure.Error())
		if report.Failed++; report.Failed <= maxReportedLines {
			report.Failures = append(report.Failures, lineFailure{line.number, line.write.Key, failure})
		}
		switch failure.Code {
		case client.CodeUnauthenticated, client.CodeOverloaded, client.CodeUnavailable, client.CodeOutcomeUnknown:
			goOn = false
		}
	}
	return goOn
}

// readBatches passes on batches that are not empty, until the input ends or send reports false.
func readBatches(input io.Reader, defaults client.Write, send func([]importLine) bool) error {
	lines := bufio.NewScanner(input)
	lines.Buffer(make([]byte, 1<<20), recantpb.MaxBatchBytes)
	var batch []importLine
	number, size := 0, 0
	for lines.Scan() {
		text := lines.Bytes()
		if number++; number == 1 {
			text = bytes.TrimPrefix(text, []byte("\uFEFF"))
		}
		if len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		write, err := decodeLine(text, defaults)
		batch, size = append(batch, importLine{number, write, err}), size+len(text)
		if len(batch) == importBatchLines || size >= importBatchBytes {
			if !send(batch) {
				return nil
			}
			batch, size = nil, 0
		}
	}
	if len(batch) > 0 {
		send(batch)
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return recantpb.Errorf(client.CodeTooLarge, "line %d has over %d bytes; it and later lines were not sent", number+1, recantpb.MaxBatchBytes)
	}
	return lines.Err()
}

func decodeLine(text []byte, defaults client.Write) (client.Write, error) {
	var record struct {
		Key   string         `json:"key"`
		Value jsontext.Value `json:"value"`
		// A scan prints these. The import makes a change of its own, so they are dropped.
		Version string `json:"version"`
		Time    string `json:"time"`
		Actor   string `json:"actor"`
	}
	err := apijson.Decode(text, &record)
	if err == nil {
		defaults.Op, defaults.Key, defaults.Value = client.OpPut, record.Key, record.Value
		return defaults, nil
	}
	var kind struct {
		Op *string `json:"op"`
	}
	if json.Unmarshal(text, &kind) != nil || kind.Op == nil {
		return client.Write{Key: record.Key}, err
	}
	item := apijson.DecodeItem(text)
	if item.Err != nil {
		return client.Write{Key: item.Key}, item.Err
	}
	w := item.Write
	return client.Write{
		Op: w.Op, Key: w.Key, Value: w.Value, IfVersion: client.Version(w.IfVersion), Overwrite: w.Overwrite,
		Unconditional: w.Unconditional, Reads: clientRefs(w.Reads), Actor: w.Actor, IdempotencyKey: string(w.IdempotencyKey),
		Run: cmp.Or(w.Run, defaults.Run), Reason: cmp.Or(w.Reason, defaults.Reason),
	}, nil
}
