package cluster

// Inherit gives a new cluster the gaps of the history that it is restored from.
func (l *Layout) Inherit(gaps []Gap) {
	l.Gaps, l.InheritedGaps = gaps, len(gaps)
	l.ReserveInheritedEpochs()
}

// ReserveInheritedEpochs keeps a restored cluster's recoveries from taking the numbers that its history uses, unless it has had one already.
func (l *Layout) ReserveInheritedEpochs() {
	if len(l.Recoveries) == 0 {
		for _, gap := range l.Gaps[:l.InheritedGaps] {
			l.InheritedEpochs = max(l.InheritedEpochs, gap.Epoch)
		}
	}
}

// EpochAfter returns the number of the recovery that directly follows an epoch.
func (l *Layout) EpochAfter(epoch uint64) uint64 { return max(epoch, l.InheritedEpochs) + 1 }
