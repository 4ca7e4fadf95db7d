package store

// A job passes through far more values than the cache holds, and seldom comes back in time. To cache each costs two copies through
// cold memory, and pushes out what people use. So in a store that has outgrown its memory, a job's value that has a kit, or is new, stays out
// of the cache. The write that follows its read finds that kit, which is still cached. journal/passing-values.md has the figures.

// cachedOneIn of them are cached all the same. So values that jobs do come back to, and that fit, are nearly all there after a few dozen passes.
const cachedOneIn = 8

// letsPass reports whether to leave one of a job's values out of the cache.
func (s *Store) letsPass() bool { return s.outgrown.Load() && s.passed.Add(1)%cachedOneIn != 0 }

// ForJob says that the open fragment's writes are a job's.
func (w *Writer) ForJob() { w.forJob = true }
