package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"

	"github.com/harbor-mutual/recant/client"
)

func ExampleClient_Edit() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Addrs: []string{"127.0.0.1:7401"}, Token: os.Getenv("RECANT_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	// The save declares that it was built on rates/home. If that version is ever rolled back,
	// policy/1 is flagged.
	err = c.Edit(client.ActingFor(ctx, "ann"), func(e *client.Editor) error {
		records, err := e.GetMany([]string{"rates/home", "policy/1"})
		if err != nil {
			return err
		}
		var fields struct{ Rate, Insured int }
		for _, record := range records {
			if err := json.Unmarshal(record.Value, &fields); err != nil {
				return err
			}
		}
		_, err = e.Patch("policy/1", fmt.Appendf(nil, `{"premium":%d}`, fields.Insured*fields.Rate/1000))
		return err
	})
	if err != nil {
		log.Print(err)
	}
}
