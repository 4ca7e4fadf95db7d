//go:build unix

package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "restore PLACE", Short: "Build a new cluster, of any number of nodes, from a backup", Args: takes(1, 1),
		Long: `Build a new cluster from a backup, with its history, rollbacks and conflicts. A rollback that was
running carries on. The cluster has new keys, so old nodes cannot join it and old tokens do not work.

--signed-by names the old cluster's public key, as "recant checkpoint key" prints it, so that a forged backup is refused.

With --direct each node loads its own groups from the place when it first starts, in a time that follows the live data.
Old history is read from there until it has been copied to the new cluster's archive. The nodes must be able to read
the place, with the variables below in their own environment.

With --groups it divides the backup's groups into more, unless they come of splits.

With --prepare it only loads the history, while the old cluster goes on serving. The same command without
--prepare then needs only what a later backup adds. A restore that was interrupted goes on in the same way.

Only a backup made with "backup create --final" is sure to hold all that the old cluster acknowledged. Without
--accept-loss, the step after --prepare takes no other. If RECANT_ADDR or RECANT_DIR leads to the old cluster,
the command says what that has taken since the backup, and with --node it then stops too.

With --node it makes a folder to copy to each machine, as "recant init" does. Keep its hard links, as
"rsync -aH" does. With --local it starts the cluster on this machine, as "recant local up" does.`,
		Example: `  recant restore /backups/harbor --signed-by harbor.key --dir /tmp/rehearsal --local 3
  recant restore s3://backups/harbor --signed-by harbor.key --direct --dir harbor2 --node n1=db1.example.com@east --node n2=db2.example.com@west --node n3=db3.example.com@north
  recant restore /backups/harbor --signed-by harbor.key --dir harbor2 --node n1=db1.example.com@east --node n2=db2.example.com@west --node n3=db3.example.com@north
  recant restore /backups/harbor --signed-by harbor.key --dir /tmp/wider --local 3 --groups 48`,
	}
	p, flags := pickFlags(cmd), cmd.Flags()
	var o node.InitOptions
	var here local.Options
	flags.StringVar(&o.Dir, "dir", "", "the `folder` to create it in")
	memberFlag(flags, &o.Nodes)
	countFlag(flags, &o.Replicas, "replicas", "the `number` of copies of each shard (default 3, or 5 if the backup's cluster kept 5)")
	countFlag(flags, &o.Groups, "groups", "the `number` of replicated logs: a multiple of the backup's, or one for each shard (default: the backup's)")
	direct := flags.Bool("direct", false, "have each node load its own groups from the place, and leave old history there until it is in an archive")
	prepare := flags.Bool("prepare", false, "load the history so far, and leave the rest to a later restore into the same folder")
	acceptLoss := flags.Bool("accept-loss", false, "go on without what the old cluster has acknowledged since the backup")
	countFlag(flags, &here.Nodes, "local", "start it on this machine, with this `number` of nodes")
	flags.IntVar(&here.BasePort, "base-port", defaultPort, "with --local, the first `port`; 0 picks free ones")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.MarkFlagsOneRequired("node", "local")
	cmd.MarkFlagsMutuallyExclusive("node", "local")
	cmd.MarkFlagsMutuallyExclusive("node", "base-port")
	cmd.MarkFlagsMutuallyExclusive("prepare", "local")
	cmd.MarkFlagsMutuallyExclusive("prepare", "direct")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		b, err := a.pickBackup(ctx, p, args[0])
		if err != nil {
			return err
		}
		if len(o.Nodes) == 2 && o.Replicas == 0 && b.Replicas() != 1 {
			return recantpb.Invalidf("two nodes would keep one replica of each shard, and that cannot be changed later; name more nodes, or say --replicas 1")
		}
		var place string
		if *direct {
			if place, err = placeForNodes(args[0], p, here.Nodes > 0); err != nil {
				return err
			}
		}
		if *prepare {
			return a.prepareRestore(ctx, b, o)
		}
		if err := a.checkLoss(ctx, b, o.Dir, here.Nodes > 0, *acceptLoss); err != nil {
			return err
		}
		replicas, seam := 0, cluster.Seam{}
		restore := func(_ vfs.FS, o node.InitOptions) (layout *cluster.Layout, token string, err error) {
			if *direct {
				layout, token, err = b.RestoreDirect(ctx, o, place)
			} else {
				_, err = a.counting("Restored", func(progress *backup.Progress) error {
					layout, token, err = b.Restore(ctx, o, progress)
					return err
				})
			}
			if err == nil {
				replicas, seam = layout.Replicas(), layout.Seam
			}
			return layout, token, err
		}
		if here.Nodes == 0 {
			err = a.initCluster(restore, o)
		} else {
			here.Dir, here.Replicas, here.Groups, here.Init = o.Dir, o.Replicas, o.Groups, restore
			err = a.restoreHere(ctx, here)
		}
		if err == nil {
			a.notef("Restored backup %s, with %s of each shard, which cannot be changed later. Check the running cluster with: %s",
				formOfBackup(b), counted(replicas, "replica"), commandLine("verify", []string{filepath.Join(o.Dir, backup.CheckpointFile)}, "--signed-by", b.Key()))
		}
		if err == nil && *direct {
			a.noteDirect(b, place)
		}
		if err == nil && seam.Epoch != 0 {
			a.notef("The time since the backup is a gap, as after recovery %d. Review what is built on its lost writes with: recant conflicts list rb-recovery-%[1]d", seam.Epoch)
		}
		return err
	}
	return cmd
}

// placeForNodes returns the name by which nodes open a place.
func placeForNodes(location string, p *place, here bool) (string, error) {
	if !strings.HasPrefix(location, "s3://") {
		return filepath.Abs(location)
	}
	if here && p.endpoint != "" && p.endpoint != shelf.S3FromEnvironment().Endpoint {
		return "", recantpb.Invalidf("the nodes take the endpoint from AWS_ENDPOINT_URL; set that in place of --s3-endpoint")
	}
	return location, nil
}

func (a *app) noteDirect(b *backup.Backup, place string) {
	images, newer := b.Imaged()
	if images == 0 {
		a.notef("The backup has no images, so the nodes load all of its history from %s, and need room for it.", place)
		return
	}
	a.notef("The nodes load %s of images and %s of later history from %s. Keep that place until `recant cluster status` no longer names it, and for that run: recant cluster set --archive PLACE",
		bytesText(uint64(images)), bytesText(uint64(newer)), place)
}

func (a *app) prepareRestore(ctx context.Context, b *backup.Backup, o node.InitOptions) error {
	loaded, err := a.counting("Loaded", func(progress *backup.Progress) error { return b.Prepare(ctx, o, progress) })
	if err != nil {
		return err
	}
	form := struct {
		Backup     backupForm `json:",embed"`
		NewChanges uint64     `json:"new_changes"`
		Dir        string     `json:"dir"`
	}{formOfBackup(b), loaded.Changes.Load(), filepath.Join(o.Dir, backup.PreparedDir)}
	return a.result(form, func() {
		a.printf("Prepared backup %s. New: %s, in %s.\n", form.Backup, counted(form.NewChanges, "change"), form.Dir)
		a.notef("To finish, take a last backup with --final, which stops the writes, and repeat this command without --prepare.")
	})
}

func (a *app) restoreHere(ctx context.Context, o local.Options) error {
	if _, err := local.Open(o.Dir); err == nil { // Up would start that one
		return fmt.Errorf("%s already holds a cluster; a restored cluster needs a new folder", o.Dir)
	}
	c, err := local.Up(ctx, o)
	if err != nil {
		return err
	}
	return a.printLocal(c)
}
