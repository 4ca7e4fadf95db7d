package store

// PrefetchKeys gets ready for VersionAt of some keys, at far less cost than a look-up for each.
func (g *Group) PrefetchKeys(keys []string) { g.headsOf(keys, g.hashKeys(keys)) }
