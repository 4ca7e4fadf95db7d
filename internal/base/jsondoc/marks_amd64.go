package jsondoc

// classify is classifyByWords in SSE2, which every processor of this family has.
//
//go:noescape
func classify(m *marks, block *[blockBytes]byte)
