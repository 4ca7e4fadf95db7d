//go:build unix

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/callertls"
	"github.com/harbor-mutual/recant/internal/sched/cpu"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

const upgradeUsage = "take a cluster from before release 0.5.0, or never finalized on that, to format 5; all nodes must be stopped first, and it cannot be undone"

func (a *app) nodeCommand() *cobra.Command {
	var o node.Options
	cmd := &cobra.Command{
		Use: "node", Short: "Run one node until it is told to stop", Args: takes(0, 0),
		Long: `Run one node from the folder that "recant init" made for it. It logs to standard error, as JSON with
--json. On SIGTERM or an interrupt it hands its shards to other nodes and exits.

With --join it first becomes a member of a running cluster, unless the folder is a member's already.`,
		Example: "  recant node --dir /var/lib/recant/n1 --cache 8GiB\n" +
			"  recant node --dir /var/lib/recant/n4 --join db1.example.com --token TOKEN --name n4 --host db4.example.com --zone east",
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "the node's `folder`")
	flags.Func("cache", "memory for caches, as a `size` such as 8GiB (default a quarter of the memory, up to 4GiB)", func(text string) (err error) {
		o.CacheBytes, err = parseBytes(text)
		return err
	})
	countFlag(flags, &o.Cores, "cores", "the `number` of cores that are this node's to use (default all)")
	flags.Uint64Var(&o.Store.MemoryBytes, "store-memory", 0, "for fault tests: the `bytes` beyond which the store reads past the system's cache")
	cobra.CheckErr(flags.MarkHidden("store-memory"))
	flags.Int64Var(&o.Store.SegmentBytes, "store-segment", 0, "for fault tests: the `bytes` at which a segment is sealed, which must be the same on all nodes")
	cobra.CheckErr(flags.MarkHidden("store-segment"))
	flags.StringVar(&o.MarkDir, "mark-dir", "", "the `folder` where the node notes that it has not rebooted; in a container, one of the host's (default /dev/shm)")
	flags.Func("listen", "bind the node's three ports to this IP `address` (default: its own address, or every interface if that is a name)", func(text string) error {
		if o.Interface = text; text != "localhost" && net.ParseIP(text) == nil {
			return errors.New("it must be an IP address with no port, such as 10.0.0.4 or 0.0.0.0; the ports are those that the node was created with")
		}
		return nil
	})
	var joining joinFlags
	joining.bind(cmd)
	flags.BoolVar(&o.Rescue, "rescue", false, "write rescue.token in the folder: an operator's token that this node alone accepts, for an hour")
	flags.BoolVar(&o.Upgrade, "upgrade", false, upgradeUsage)
	flags.StringSliceVar(&o.UpgradeWithout, "upgrade-without", nil, "with --upgrade, do not wait for these absent `nodes`")
	flags.BoolVar(&o.RequireIdempotencyKeys, "require-idempotency-keys", false, "refuse HTTP writes that have no idempotency key, as a proxy may repeat them")
	flags.BoolVar(&o.TrustClock, "trust-clock", false, "if no running node has kept the time, take it from this machine's clock, and do not wait for others")
	certFile := flags.String("tls-cert", "", "a PEM `file` with a certificate for callers who come by another name, such as a balancer's")
	keyFile := flags.String("tls-key", "", "the PEM `file` with its key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	flags.Func("slow-call", "log each call that takes this `duration` (default 500ms)", func(text string) (err error) {
		if o.SlowCall, err = time.ParseDuration(text); err != nil || o.SlowCall <= 0 {
			return errors.New("give a time such as 100ms")
		}
		return nil
	})
	flags.Func("stop-notice", "after SIGTERM, fail /readyz and serve on for this `duration` (default 5s, or none on loopback)", func(text string) error {
		notice, err := time.ParseDuration(text)
		if o.StopNotice = &notice; err != nil || notice < 0 || notice > time.Minute {
			return errors.New("it must be a duration from 0s to 1m")
		}
		return nil
	})
	offset := clockOffsetFlag(cmd)
	flags.DurationVar(&o.RegionDelay, "region-delay", 0, "for drills: add this `time` to each round trip between a standby and the other region")
	profileAddr := flags.String("pprof", "", "serve Go's profiles at this loopback `address`; port 0 picks one and logs it")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.ClockOffset, o.Log = *offset, slog.New(slog.NewTextHandler(a.stderr, nil))
		if a.json {
			o.Log = slog.New(slog.NewJSONHandler(a.stderr, nil))
		}
		if cmd.Flags().Changed("tls-cert") {
			var err error
			if o.Certificate, err = callertls.Open(*certFile, *keyFile); err != nil {
				return recantpb.Invalidf("%v", err)
			}
			go o.Certificate.Follow(cmd.Context(), o.Log)
		}
		o.JustMade = os.Getenv(node.JustMadeVariable) != ""
		o.Cores = cmp.Or(o.Cores, runtime.GOMAXPROCS(0))
		if o.CacheBytes == 0 {
			var err error
			if o.CacheBytes, err = node.DefaultCacheBytes(1); err != nil {
				return err
			}
		}
		node.TuneProcess(o.Cores, o.CacheBytes)
		o.FS, o.Fetch = cpu.Disk, backup.Fetch
		slog.SetDefault(o.Log)
		node.DumpOnSignal(o.Dir, o.Log)
		if *profileAddr != "" {
			server, err := serveProfiles(*profileAddr, o.Log)
			if err != nil {
				return err
			}
			defer server.Close()
		}
		syscall.Umask(0o077) // the folder holds keys, and may have been made by someone else
		if err := joining.join(cmd.Context(), o); err != nil {
			return err
		}
		return node.Run(cmd.Context(), o)
	}
	return cmd
}

func clockOffsetFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("clock-offset", 0, "shift the node's wall clock, to rehearse a wrong one")
}

func serveProfiles(addr string, log *slog.Logger) (*http.Server, error) {
	if !cluster.Private(addr) {
		return nil, recantpb.Invalidf("--pprof asks for no token, so it needs a loopback address such as 127.0.0.1:6060, not %q", addr)
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("--pprof: %w", err)
	}
	mux := http.NewServeMux()
	runtime.MemProfileRate = 512 << 10 // Go's default
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	log.Info("serving profiles", "url", "http://"+listener.Addr().String()+"/debug/pprof/")
	go server.Serve(listener) //nolint:errcheck // It ends when the server is closed.
	return server, nil
}
