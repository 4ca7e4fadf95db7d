package intake

import "testing"

func TestAWholeValueIsDoubtedAsAnyNumberIs(t *testing.T) {
	const twoWays = "2 invalid: the value"
	asJSON, asNumber := map[string]string{"value": "json"}, map[string]string{"value": "number"}
	checkReadings(t, []reading{
		{"key;value\na;1.250\n", Options{}, []string{twoWays}},
		{"key\tvalue\na\t-12.500\n", Options{}, []string{twoWays}},
		{"key,value\na,1.250\n", Options{DecimalComma: true}, []string{twoWays}},
		{"key,value\na,1.23457E+11\n", Options{}, []string{twoWays}},
		{"key,value\na,1.250\nb,'1.23457E+11\n", Options{}, []string{"2 a 1.250", "3 b 1.23457E+11"}},
		{"key;value\na;1.25\nb;0.125\nc;[1.250]\n", Options{}, []string{"2 a 1.25", "3 b 0.125", "4 c [1.250]"}},
		{"key;value\na;1.250\n", Options{Types: asJSON}, []string{"2 a 1.250"}},
		{"key;value\na;1.250\n", Options{Types: asNumber, DecimalComma: true}, []string{"2 a 1250"}},
	})
}
