package salvage

// sets joins the salvaged transactions that share a key, since a key gets one row for all its changes.
type sets struct {
	// txnOf has one transaction of each key, and parent leads from that to the one that names its set.
	txnOf, parent map[string]string
}

func newSets() sets { return sets{map[string]string{}, map[string]string{}} }

func (s sets) add(key, txn string) {
	if known, own := s.of(key), s.root(txn); known == "" {
		s.txnOf[key] = own
	} else if known != own {
		s.parent[own] = known
	}
}

// of returns the name of a key's set, or "" if it was in no transaction.
func (s sets) of(key string) string { return s.root(s.txnOf[key]) }

func (s sets) root(txn string) string {
	root := txn
	for s.parent[root] != "" {
		root = s.parent[root]
	}
	for txn != root {
		txn, s.parent[txn] = s.parent[txn], root
	}
	return root
}

// unit names the rows that an undo takes as one: a set, or else a key's.
type unit struct{ set, key string }

func (s sets) unitOf(key string) unit {
	if set := s.of(key); set != "" {
		return unit{set: set}
	}
	return unit{key: key}
}
