package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

const placeHelp = `PLACE is a folder, or s3://BUCKET/PREFIX. For S3, give --s3-endpoint or AWS_ENDPOINT_URL, the keys in
AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and if need be AWS_SESSION_TOKEN and AWS_REGION. For keys that expire,
name their source instead: AWS_SHARED_CREDENTIALS_FILE, AWS_WEB_IDENTITY_TOKEN_FILE with AWS_ENDPOINT_URL_STS,
AWS_CONTAINER_CREDENTIALS_FULL_URI or AWS_EC2_METADATA_SERVICE_ENDPOINT.`

// place holds the flags that find backups, and pick one.
type place struct {
	endpoint, key string
	anySigner     bool
	id            hlc.Timestamp
}

func placeFlags(cmd *cobra.Command) *place {
	p := &place{}
	cmd.Long = cmp.Or(cmd.Long, cmd.Short+".") + "\n\n" + placeHelp
	cmd.Flags().StringVar(&p.endpoint, "s3-endpoint", "", "the `URL` of the S3 service (or AWS_ENDPOINT_URL)")
	return p
}

func pickFlags(cmd *cobra.Command) *place {
	p := placeFlags(cmd)
	signedByFlag(cmd, &p.key, "the `key` that must have signed the backup")
	cmd.Flags().BoolVar(&p.anySigner, "any-signer", false, "in place of --signed-by, trust whoever could write to the place")
	cmd.MarkFlagsMutuallyExclusive("signed-by", "any-signer")
	cmd.Flags().Func("backup", "the backup's `ID` (default: the newest)", func(text string) (err error) {
		p.id, err = hlc.Parse(text)
		return err
	})
	return p
}

func (p *place) shelf(location string) (shelf.Shelf, error) {
	config := shelf.S3FromEnvironment()
	config.Endpoint = cmp.Or(p.endpoint, config.Endpoint)
	return shelf.Open(location, config)
}

func (a *app) pickBackup(ctx context.Context, p *place, location string) (*backup.Backup, error) {
	if p.key == "" && !p.anySigner {
		return nil, errNoSigner
	}
	s, err := p.shelf(location)
	if err != nil {
		return nil, err
	}
	b, err := backup.Open(ctx, s, p.id, p.key)
	if err == nil && p.anySigner {
		a.notef("Nothing shows that %s is your cluster's key.", b.Key())
	}
	return b, err
}

// counting shows a count of changes while work runs. work must print nothing.
func (a *app) counting(verb string, work func(*backup.Progress) error) (*backup.Progress, error) {
	progress, done := &backup.Progress{}, make(chan struct{})
	var shower sync.WaitGroup
	shower.Go(func() {
		for {
			a.progressf("%s %s", verb, counted(progress.Changes.Load(), "change"))
			select {
			case <-time.After(200 * time.Millisecond):
			case <-done:
				return
			}
		}
	})
	defer shower.Wait()
	defer close(done)
	return progress, work(progress)
}

// backupForm is a backup as --json shows it.
type backupForm struct {
	ID      string `json:"id"`
	Time    string `json:"time"`
	Cluster string `json:"cluster"`
	Key     string `json:"key"`
	Changes uint64 `json:"changes"`
	Bytes   int64  `json:"bytes"`
	Final   bool   `json:"final,omitzero"`
	// Images has the folders of the place that hold them.
	Images []string `json:"images,omitempty"`
}

func formOfBackup(b *backup.Backup) backupForm {
	changes, bytes := b.Size()
	return backupForm{b.Cut().String(), timeText(uint64(b.Cut())), b.Checkpoint.Cluster, b.Key(), changes, bytes, b.Final(), b.ImageFolders()}
}

func (f backupForm) String() string {
	return fmt.Sprintf("%s of %s: %s in %s", f.ID, f.Time, counted(f.Changes, "change"), bytesText(uint64(f.Bytes)))
}

func (a *app) backupCommand() *cobra.Command {
	return parent("backup", "Back up a running cluster to a folder or to S3", a.backupCreateCommand(), a.backupListCommand(), a.backupCheckCommand(), a.backupReopenCommand())
}

func (a *app) backupCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create PLACE", Short: "Back up the whole cluster at one cut, sending only what is new", Args: takes(1, 1),
		Example: `  recant backup create /backups/harbor
  recant backup create s3://backups/harbor --s3-endpoint https://s3.example.com`,
	}
	p := placeFlags(cmd)
	full := cmd.Flags().Bool("full", false, "send everything, even what the place seems to hold")
	final := cmd.Flags().Bool("final", false, `make the cluster read-only first, until "backup reopen", so that a move loses nothing; needs the role operator too`)
	images := cmd.Flags().String("images", "due", "`when` to store images of the live data, which make \"restore --direct\" quick: due, now or never")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if !slices.Contains([]string{"due", "now", "never"}, *images) {
			return recantpb.Invalidf("--images is due, now or never, and not %q", *images)
		} else if *final && *images == "now" {
			return recantpb.Invalidf("images would keep the cluster read-only for longer; store them with a backup before the final one")
		}
		s, err := p.shelf(args[0])
		if err != nil {
			return err
		}
		take := backup.Take
		if *final {
			take = backup.TakeFinal
		}
		var b *backup.Backup
		sent, err := a.counting("Copied", func(progress *backup.Progress) (err error) {
			b, err = take(ctx, c.Backups(), s, *full, progress)
			return err
		})
		if err != nil {
			return err
		}
		a.finishBackup(ctx, c, b)
		if !*final && *images != "never" {
			if b, err = a.addImages(ctx, c, b, *images == "now", sent); err != nil {
				return err
			}
		}
		if b.Final() {
			a.notef("The backup is final: the cluster refuses every change. To call the move off, run: recant backup reopen")
		}
		form := struct {
			Backup     backupForm `json:",embed"`
			NewChanges uint64     `json:"new_changes"`
			NewBytes   int64      `json:"new_bytes"`
		}{formOfBackup(b), sent.Changes.Load(), sent.Bytes.Load()}
		return a.result(form, func() {
			a.printf("Backup %s. New: %s in %s.\n", form.Backup, counted(form.NewChanges, "change"), bytesText(uint64(form.NewBytes)))
			a.notef("To check or restore it, keep this key apart from the backups: %s", b.Key())
		})
	})
}

func (a *app) finishBackup(ctx context.Context, c *client.Client, b *backup.Backup) {
	if _, err := c.Backups().FinishBackup(ctx, &recantpb.FinishBackupRequest{Cut: uint64(b.Cut())}); err != nil {
		a.notef("The backup is whole, but the cluster could not be told so, and its alert goes by the one before: %s", err.Error())
	}
}

// addImages returns the backup that has them. One that is whole does not fail for want of images that were not asked for.
func (a *app) addImages(ctx context.Context, c *client.Client, b *backup.Backup, asked bool, sent *backup.Progress) (*backup.Backup, error) {
	imaged, err := backup.TakeImages(ctx, c.Backups(), b, asked, sent)
	switch {
	case err != nil && (asked || ctx.Err() != nil):
		return nil, fmt.Errorf("backup %s is whole, but has no new images: %w", b.Cut(), err)
	case err != nil:
		a.notef("The backup is whole, but has no new images, so a direct restore would take longer. The next backup tries again: %s", err.Error())
		return b, nil
	case imaged != b:
		a.finishBackup(ctx, c, imaged)
		a.notef("Stored new images, in %s.", strings.Join(imaged.ImageFolders(), ", "))
	}
	return imaged, nil
}

func (a *app) backupReopenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "reopen", Short: "Have the cluster take changes again after a final backup, which then lacks them", Args: takes(0, 0),
		Example: `  recant backup reopen --reason "the move is put off"`,
	}
	reason := cmd.Flags().String("reason", "", "why, as `text` for the record")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		state, err := c.Backups().SetReadOnly(ctx, &recantpb.SetReadOnlyRequest{Reason: *reason})
		if err != nil {
			return err
		}
		return a.result(state, func() { a.printf("The cluster takes changes. Take a new final backup before a move.\n") })
	})
}

func (a *app) backupListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list PLACE", Short: "List the backups in a place, oldest first", Args: takes(1, 1), Example: "  recant backup list /backups/harbor",
	}
	p := placeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := p.shelf(args[0])
		if err != nil {
			return err
		}
		ids, err := backup.List(cmd.Context(), s)
		if err != nil {
			return err
		}
		forms, rows := []map[string]string{}, [][]string{heading("id", "time")}
		for _, id := range ids {
			forms = append(forms, map[string]string{"id": id.String(), "time": timeText(uint64(id))})
			rows = append(rows, []string{id.String(), timeText(uint64(id))})
		}
		return a.result(map[string]any{"backups": forms}, func() { a.printTable(rows) })
	}
	return cmd
}

func (a *app) backupCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "check PLACE", Short: "Read a whole backup, and check it against its signed checkpoint, with no cluster", Args: takes(1, 1),
		Example: `  recant backup check /backups/harbor --signed-by harbor.key`,
	}
	p := pickFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		b, err := a.pickBackup(cmd.Context(), p, args[0])
		if err != nil {
			return err
		}
		if _, err := a.counting("Checked", func(progress *backup.Progress) error { return b.Check(cmd.Context(), progress) }); err != nil {
			return err
		}
		form := formOfBackup(b)
		return a.result(form, func() { a.printf("Intact: backup %s, signed by %s.\n", form, form.Key) })
	}
	return cmd
}
