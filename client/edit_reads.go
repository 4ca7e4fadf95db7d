package client

// Get is [Client.Get]. Finding a record deleted counts as reading the deletion.
func (e *Editor) Get(key string) (Record, error) {
	return first(e.GetMany([]string{key}))
}

// GetMany is [Client.GetMany].
func (e *Editor) GetMany(keys []string) ([]Record, error) {
	if e.ended {
		return nil, errEnded
	}
	records, err := e.readPresent(keys)
	e.read.addRecords(records, true)
	return records, err
}

// GetAsOf is [Client.GetAsOf]. What it reads is declared, but to replace a record the edit must
// also read its present version.
func (e *Editor) GetAsOf(key string, asOf Version) (Record, error) {
	if err := e.beforeRead(); err != nil {
		return Record{}, err
	}
	record, err := e.client.GetAsOf(e.ctx, key, asOf)
	if err == nil || CodeOf(err) == CodeNotFound {
		e.read.addRecords([]Record{record}, asOf == 0 || e.read.moments[asOf])
	}
	return record, err
}

// Read is [Client.Read]. With an asOf it is like [Editor.GetAsOf].
func (e *Editor) Read(keys []string, asOf Version) (Snapshot, error) {
	if err := e.beforeRead(); err != nil {
		return Snapshot{}, err
	}
	snapshot, err := e.client.Read(e.ctx, keys, asOf)
	if err == nil && asOf == 0 {
		e.read.moments[snapshot.AsOf] = true
	}
	e.read.addRecords(snapshot.Records, e.read.moments[snapshot.AsOf])
	return snapshot, err
}

// beforeRead is for the reads that take no turn.
func (e *Editor) beforeRead() error {
	if e.ended {
		return errEnded
	}
	return e.proveOffer()
}

// Declare adds reads that were made outside the edit, as in an earlier request, to its later saves.
func (e *Editor) Declare(sets ...ReadSet) { e.read.sets = append(e.read.sets, sets...) }
