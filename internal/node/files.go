package node

// ampleFiles is a limit that holds nothing back.
const ampleFiles = 1 << 20

// fileShares divides the process's limit on open files, so that callers' connections cannot take those
// that the store needs: a failure to open one stops the node.
type fileShares struct{ connections, segments, tables int }

// shareFiles gives a quarter to history's segments, which take two each, and a quarter to the rows' tables. It leaves a quarter for peers, logs and copies.
func shareFiles(limit int) fileShares {
	const mostSegments, mostTables = 4096, 1000 // as the store has them
	segments, tables := max(min(limit/8, mostSegments), 1), max(min(limit/4, mostTables), 1)
	return fileShares{segments: segments, tables: tables, connections: max(limit-2*segments-tables-limit/4, limit/8)}
}
