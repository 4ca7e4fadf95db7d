package spec

import "testing"

func TestAMissingRoleIsNoOutcomeAndShowsNoRecord(t *testing.T) {
	c := start(t)
	id := c.conflictsOn("a")
	c.set(c.name("salary"), 1)
	weak, strong := c.as("repair", "resolver"), c.as("repair", "resolver", "writer")
	put := func(key, resolves string) object {
		return object{"op": "put", "key": c.name(key), "value": 1, "resolves": resolves}
	}
	c.wantCodes(weak.batch(put("salary", id)), "forbidden")
	c.wantCodes(weak.batch(put("salary", "rb-none")), "invalid")

	single := put("single", id)
	single["idempotency_key"] = "row-1"
	c.wantCodes(weak.batch(single), "forbidden")
	c.wantCodes(strong.batch(single), "")
	for _, writes := range [][]object{{put("alone", id)}, {put("one", id), put("other", id)}} {
		weak.transact(object{"idempotency_key": "row-2"}, writes...).fails("forbidden")
		strong.transact(object{"idempotency_key": "row-2"}, writes...).ok()
	}
}
