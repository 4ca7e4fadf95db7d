package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
)

// cliDoor starts a process for each call.
type cliDoor struct{ *cluster }

func openCLI(_ context.Context, c *cluster) (door, error) { return cliDoor{c}, nil }

func (cliDoor) Close() error { return nil }

// command visits each JSON object that a command prints.
func (d cliDoor) command(ctx context.Context, input []byte, visit func(row), args ...string) error {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, d.Binary, append(args, "--json", "--dir", d.Dir)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &stderr
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	for dec := jsontext.NewDecoder(stdout); err == nil; {
		var r row
		if err = json.UnmarshalDecode(dec, &r); err == nil {
			visit(r)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err := errors.Join(err, stdout.Close(), cmd.Wait()); err != nil {
		return fmt.Errorf("recant %s: %w: %s", args[0], err, &stderr)
	}
	return nil
}

func (d cliDoor) get(ctx context.Context, key string, asOf client.Version, visit func(row)) error {
	if asOf != 0 {
		return d.command(ctx, nil, visit, "get", key, "--as-of", asOf.String())
	}
	return d.command(ctx, nil, visit, "get", key)
}

func (d cliDoor) write(ctx context.Context, writes []client.Write) error {
	w := writes[0]
	if len(writes) > 1 {
		var lines []byte
		for _, w := range writes {
			lines = append(append(lines, encode(itemOf(w))...), '\n')
		}
		return d.command(ctx, lines, func(row) {}, "import", "--replay")
	}
	args := []string{apijson.Name(w.Op), w.Key, "-", "--run", w.Run}
	if w.Overwrite {
		args = append(args, "--overwrite")
	}
	if w.Unconditional {
		args = append(args, "--unconditional")
	}
	for _, read := range w.Reads {
		args = append(args, "--read", read.Key+"@"+read.Version.String())
	}
	return d.command(ctx, w.Value, func(row) {}, args...)
}

func (cliDoor) read(context.Context, []string, func(row)) error { return errors.ErrUnsupported }

func (d cliDoor) scan(ctx context.Context, prefix string, visit func(row)) error {
	return d.command(ctx, nil, visit, "scan", prefix, "--format", "jsonl")
}

func (d cliDoor) audit(ctx context.Context, f filter, visit func(row)) error {
	args := []string{"audit", "--format", "jsonl"}
	for _, actor := range f.actors {
		args = append(args, "--actor", actor)
	}
	for _, key := range f.keys {
		args = append(args, "--key", key)
	}
	if f.from != 0 {
		args = append(args, "--from", f.from.String())
	}
	return d.command(ctx, nil, visit, args...)
}
