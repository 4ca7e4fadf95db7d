package names

import (
	"fmt"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// namesInWarning keeps a sentence readable. The status's own field has the rest.
const namesInWarning = 20

// Counted returns a number with its noun, such as "2 keys".
func Counted(n uint64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// Listed puts names and their counts in a sentence.
func Listed(list []*recantpb.NameCount, noun string) string {
	var parts []string
	for _, n := range list[:min(len(list), namesInWarning)] {
		parts = append(parts, fmt.Sprintf("%s (%s)", n.GetName(), Counted(n.GetCount(), noun)))
	}
	if len(list) > namesInWarning {
		parts = append(parts, "and others")
	}
	return strings.Join(parts, ", ")
}
