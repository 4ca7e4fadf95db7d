package cluster

// Heirs returns, for each group of a cluster that had the same shards in fewer groups or as many, the
// groups that now hold its shards. It reports false if some group would have shards from two of those.
// Such a group cannot be made, as a version is unique only within the group that gave it.
func (l *Layout) Heirs(formerGroups int) (heirs [][]GroupID, ok bool) {
	if formerGroups < 1 || formerGroups > len(l.Groups) {
		return nil, false
	}
	heirs = make([][]GroupID, formerGroups)
	for _, g := range l.AllGroups() {
		first, last := l.ShardRange(g)
		former := first * uint32(formerGroups) / l.Shards
		if former != last*uint32(formerGroups)/l.Shards {
			return nil, false
		}
		heirs[former] = append(heirs[former], g)
	}
	return heirs, true
}
