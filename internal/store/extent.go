package store

// usualChangeBytes is a change record as it is stored, compressed, in the drill's mix.
const usualChangeBytes = 32

// AboutChanges guesses how many changes a range has, from their stored size. It reads none.
func (g *Group) AboutChanges(span Range) (int64, error) {
	bytes, err := g.columns[metaColumn].BytesBetween(span.After, span.UpTo)
	return bytes / usualChangeBytes, g.notice(err)
}
