package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/faults/suite"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
	pb "github.com/harbor-mutual/recant/recantpb"
)

type watch struct {
	workload.Config
	addrs             []string
	ca, windows, logs string
	duration          time.Duration
}

func watchCommand() *cobra.Command {
	w := watch{Config: workload.Config{Mix: workload.Heavy()}}
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Record and check an existing cluster, while someone else injects the faults",
		Long: `It writes records under a prefix of its own, rolls some back, and suspends actors of its own.
History is never deleted, so use a test cluster. The cluster must be healed by the end of
--duration, or within --patience after it. The record takes about 1 GB of memory a minute.

--windows names a file that is read at the end. It holds JSON objects such as
  {"kind": "failover", "from": "2027-03-01T10:00:00Z", "to": "2027-03-01T10:00:05Z", "nodes": ["n2"], "label": "power loss"}
whose kinds are "failover", "minority", "calm", "clean stop", "bad clock" and "no true time".
The promises about availability are checked only inside such windows.`,
		Example: "  RECANT_TOKEN=... recant-faults watch --addr db1.example.com:7401 --ca ca.pem --duration 5m",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return w.run(cmd.Context()) },
	}
	f := cmd.Flags()
	f.StringSliceVar(&w.addrs, "addr", nil, "the gRPC addresses of one or more nodes; the rest are learned")
	f.StringVar(&w.Token, "token", "", "a token with every role (default $RECANT_TOKEN)")
	f.StringVar(&w.ca, "ca", "", "the cluster's ca.pem; without it, connections are plain")
	f.DurationVar(&w.duration, "duration", time.Minute, "how long to send traffic")
	f.DurationVar(&w.Patience, "patience", suite.Patience, "how long the healed cluster may take over each final step")
	f.DurationVar(&w.ClockTolerance, "clock-tolerance", suite.ClockTolerance, "how far a version may be from this machine's clock; 0 skips the checks of time")
	f.StringVar(&w.windows, "windows", "", "a file that says when each fault was in force")
	f.StringVar(&w.logs, "logs", ".", "the folder for failures.log and rollbacks.log")
	addMixFlags(cmd, &w.Mix)
	f.Uint64Var(&w.Seed, "seed", 1, "the workload's seed")
	return cmd
}

func (w *watch) run(ctx context.Context) error {
	if err := w.findNodes(ctx); err != nil {
		return err
	}
	w.Faults = func(ctx context.Context) []history.Window {
		fmt.Fprintf(os.Stderr, "recording %d nodes for %v\n", len(w.Nodes), w.duration)
		select {
		case <-time.After(w.duration):
		case <-ctx.Done():
		}
		return nil
	}
	h, err := workload.Run(ctx, w.Config)
	if err != nil {
		return err
	}
	// A bad file must not throw the record away.
	h.Windows, err = readWindows(w.windows)
	report := check.All(h)
	total := summary{changes: len(h.Ledger), rollbacks: len(h.Listed)}
	total.addReport(report)
	return errors.Join(err, h.WriteLogs(w.logs), total.print(), report.Err())
}

func (w *watch) findNodes(ctx context.Context) error {
	if w.Token = cmp.Or(w.Token, os.Getenv("RECANT_TOKEN")); w.Token == "" || len(w.addrs) == 0 {
		return errors.New("watch needs --addr, and --token or RECANT_TOKEN")
	}
	if w.ca != "" {
		pem, err := os.ReadFile(w.ca)
		if err != nil {
			return err
		}
		if w.TLS = (&tls.Config{RootCAs: x509.NewCertPool()}); !w.TLS.RootCAs.AppendCertsFromPEM(pem) {
			return fmt.Errorf("%s holds no certificate", w.ca)
		}
	}
	c, err := client.Dial(ctx, client.Config{Addrs: w.addrs, Token: w.Token, TLS: w.TLS})
	if err != nil {
		return err
	}
	defer c.Close()
	routes, err := c.Service().Routes(ctx, &pb.RoutesRequest{})
	for _, n := range routes.GetNodes() {
		w.Nodes = append(w.Nodes, workload.Node{Name: n.Name, HTTP: n.Http, GRPC: n.Grpc})
	}
	return err
}

func readWindows(path string) (windows []history.Window, err error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for decoder.More() {
		var w history.Window
		if err := decoder.Decode(&w); err != nil {
			return windows, fmt.Errorf("%s: %w", path, err)
		}
		switch w.Kind {
		case history.Failover, history.Minority, history.Calm, history.CleanStop, history.BadClock, history.NoTrueTime:
			windows = append(windows, w)
		default:
			return windows, fmt.Errorf("%s: %q is not a kind of window", path, w.Kind)
		}
	}
	return windows, nil
}
