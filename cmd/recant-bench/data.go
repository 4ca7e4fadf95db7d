package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/go-json-experiment/json"
)

// quote is the record of the edits benchmark: sixteen flat fields, about 490 bytes of JSON.
type quote struct {
	Reference string `json:"reference"`
	Insured   string `json:"insured"`
	Contact   string `json:"contact"`
	Telephone string `json:"telephone"`
	Street    string `json:"street"`
	Town      string `json:"town"`
	Cover     string `json:"cover"`
	Stage     string `json:"stage"`
	Starts    string `json:"starts_on"`
	Broker    string `json:"broker"`
	Vehicle   string `json:"vehicle_id"`
	Remarks   string `json:"remarks"`
	Price     int    `json:"price_cents"`
	Excess    int    `json:"excess"`
	Sum       int    `json:"sum_insured"`
	Rating    int    `json:"rating"`
}

// text returns n bytes of made-up words.
func text(r *rand.Rand, n int) string {
	const consonants, vowels = "bcdfghklmnprstvw", "aeio"
	b := make([]byte, 0, n+3)
	for len(b) < n {
		bits := r.Uint32()
		if b = append(b, consonants[bits&15], vowels[bits>>4&3]); bits>>6&3 == 0 {
			b = append(b, ' ')
		}
	}
	return string(b[:n])
}

func newQuote(seed uint64, n int) []byte {
	r := rand.New(rand.NewPCG(seed, uint64(n)))
	return encode(quote{
		Reference: fmt.Sprintf("Q-%010d", n), Insured: text(r, 16), Contact: text(r, 16) + "@example.org", Telephone: telephone(r),
		Street: text(r, 24), Town: text(r, 12), Cover: text(r, 8), Stage: text(r, 8),
		Starts: fmt.Sprintf("2027-%02d-%02d", 1+r.IntN(12), 1+r.IntN(28)), Broker: fmt.Sprintf("B-%05d", r.IntN(100_000)),
		Vehicle: fmt.Sprintf("%016x", r.Uint64()), Remarks: text(r, 50+r.IntN(80)),
		Price: 10_000 + r.IntN(500_000), Excess: 100 * r.IntN(50), Sum: 10_000 * r.IntN(200), Rating: r.IntN(1000),
	})
}

func telephone(r *rand.Rand) string { return fmt.Sprintf("+1 555 %07d", r.IntN(10_000_000)) }

// reprice raises a quote's price, and in half of the calls changes a second field.
func reprice(r *rand.Rand, value []byte) ([]byte, error) {
	var q quote
	if err := json.Unmarshal(value, &q); err != nil {
		return nil, err
	}
	q.Price += 1 + r.IntN(100)
	switch r.IntN(6) {
	case 0:
		q.Stage = text(r, 8)
	case 1:
		q.Telephone = telephone(r)
	case 2:
		q.Rating = r.IntN(1000)
	}
	return encode(q), nil
}

// encode is for this program's own types, which always have a JSON form.
func encode(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return b
}

// zipf holds the running sums of the weights 1/rank^0.99. The standard library's needs an exponent above 1.
type zipf []float64

func newZipf(n int) zipf {
	z, sum := make(zipf, n), 0.0
	for i := range z {
		sum += math.Pow(float64(i+1), -0.99)
		z[i] = sum
	}
	return z
}

func (z zipf) draw(r *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, r.Float64()*z[len(z)-1])
	return rank
}

// documents are objects of one size, with a counter and then many short fields. Each body is different.
type documents [][]byte

func newDocuments(bytes int) documents {
	const bodies, counterBytes, fieldBytes = 16, len(`{"n":1000000000`), 50
	d, r := make(documents, bodies), rand.New(rand.NewPCG(rand.Uint64(), 0))
	for i := range d {
		for field := 0; counterBytes+len(d[i])+2*fieldBytes < bytes; field++ {
			d[i] = fmt.Appendf(d[i], `,"field_%d":%q`, field, text(r, 5+r.IntN(30)))
		}
		d[i] = fmt.Appendf(d[i], `,"rest":%q}`, text(r, bytes-counterBytes-len(d[i])-len(`,"rest":""}`)))
	}
	return d
}

func (d documents) value(counter, body int) []byte {
	return append(fmt.Appendf(make([]byte, 0, len(d[0])+16), `{"n":%d`, counter), d[body%len(d)]...)
}
