//go:build !amd64

package jsondoc

func classify(m *marks, block *[blockBytes]byte) { classifyByWords(m, block) }
