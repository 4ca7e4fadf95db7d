package record

// Reach returns the prefixes under which the rollback's transactions may add targets to those that it selects.
func (r *Record) Reach() []string {
	switch u := r.Units; {
	case u == nil || u.Added == 0 && (!r.Linking() || r.Abandoned):
		return nil
	case len(u.Within) == 0:
		return []string{""}
	default:
		return u.Within
	}
}
