package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) transactCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "transact FILE", Short: "Apply several writes together, or none of them", Args: takes(1, 1),
		Long: `Apply several writes together, or none of them, and print their versions. FILE, or - for standard input,
is the body of POST /v1/transact.`,
		Example: `  recant transact transfer.json`,
	}
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		req, err := a.readTransaction(args[0])
		if err != nil {
			return err
		}
		reply, err := c.Service().Transact(ctx, req)
		if err != nil {
			return err
		}
		return a.result(reply, func() {
			if reply.Txn == "" {
				a.printf("The checks hold.\n")
				return
			}
			rows := [][]string{heading("key", "version", "txn")}
			for _, made := range reply.Results {
				rows = append(rows, []string{made.Key, client.Version(made.Version).String(), reply.Txn})
			}
			a.printTable(rows)
		})
	})
}

func (a *app) readTransaction(name string) (*recantpb.TransactRequest, error) {
	file, err := a.open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	body, err := io.ReadAll(io.LimitReader(file, recantpb.MaxBatchBytes+1))
	if err != nil {
		return nil, err
	} else if len(body) > recantpb.MaxBatchBytes {
		return nil, recantpb.Errorf(client.CodeTooLarge, "the file has over %d bytes, and a transaction may come to %d", recantpb.MaxBatchBytes, recantpb.MaxTransactionBytes)
	}
	return apijson.DecodeTransact(body)
}

func txnFlag(cmd *cobra.Command, into *string) *string {
	cmd.Flags().StringVar(into, "txn", "", "the changes of the transaction with this `ID`")
	return into
}
