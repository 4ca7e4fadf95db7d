package rule

import (
	"bytes"
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"strconv"
)

// number is an exact fraction. Nearly all fit num/den, which is not reduced, and whose den is positive. The others are large.
type number struct {
	num, den int64
	large    *big.Rat
}

// These bound the time of any one operation.
const (
	maxDigits   = 100
	maxExponent = 400
	maxBits     = 8192
	// smallDigits always fit an int64.
	smallDigits = 18
)

func whole(n int) number { return number{num: int64(n), den: 1} }

// parseNumber takes a number in JSON's syntax, and reports whether it is within the limits.
func parseNumber(text []byte) (number, bool) {
	if n, ok := parseSmall(text); ok {
		return n, true
	}
	digits := text
	if at := bytes.IndexAny(text, "eE"); at >= 0 {
		digits = text[:at]
		if exponent, err := strconv.Atoi(string(text[at+1:])); err != nil || exponent > maxExponent || exponent < -maxExponent {
			return number{}, false
		}
	}
	if len(digits)-bytes.Count(digits, []byte("-"))-bytes.Count(digits, []byte(".")) > maxDigits {
		return number{}, false
	}
	large, ok := new(big.Rat).SetString(string(text))
	return number{large: large}, ok
}

func parseSmall(text []byte) (number, bool) {
	digits, negative := bytes.CutPrefix(text, []byte("-"))
	if len(digits) > smallDigits {
		return number{}, false
	}
	n, fraction := number{den: 1}, false
	for _, c := range digits {
		switch {
		case c == '.':
			fraction = true
		case c < '0' || c > '9':
			return number{}, false
		default:
			if n.num = n.num*10 + int64(c-'0'); fraction {
				n.den *= 10
			}
		}
	}
	if negative {
		n.num = -n.num
	}
	return n, true
}

func (n number) rat() *big.Rat {
	if n.large != nil {
		return n.large
	}
	return big.NewRat(n.num, n.den)
}

// words is a large number's size, which the time of its arithmetic follows.
func (n number) words() int {
	if n.large == nil {
		return 0
	}
	return len(n.large.Num().Bits()) + len(n.large.Denom().Bits()) + 1
}

func (n number) tooLarge() bool { return n.words()*bits.UintSize > maxBits }

func (n number) sign() int {
	if n.large != nil {
		return n.large.Sign()
	}
	return cmp.Compare(n.num, 0)
}

func (n number) isWhole() bool {
	if n.large != nil {
		return n.large.IsInt()
	}
	return n.num%n.den == 0
}

// product reports whether a*b stays below 2^62 in size, so that two such can be added.
func product(a, b int64) (int64, bool) {
	high, low := bits.Mul64(uint64(max(a, -a)), uint64(max(b, -b)))
	return a * b, high == 0 && low <= math.MaxInt64/2
}

// across returns the numerators of two small numbers over the product of their denominators.
func across(a, b number) (x, y int64, ok bool) {
	x, okX := product(a.num, b.den)
	y, okY := product(b.num, a.den)
	return x, y, okX && okY && a.large == nil && b.large == nil
}

func (n number) compare(m number) int {
	if x, y, ok := across(n, m); ok {
		return cmp.Compare(x, y)
	}
	return n.rat().Cmp(m.rat())
}

func (n number) plus(m number) number {
	if x, y, ok := across(n, m); ok {
		if den, ok := product(n.den, m.den); ok {
			return number{num: x + y, den: den}
		}
	}
	return number{large: new(big.Rat).Add(n.rat(), m.rat())}
}

func (n number) negated() number {
	if n.large != nil {
		return number{large: new(big.Rat).Neg(n.large)}
	}
	return number{num: -n.num, den: n.den}
}

func (n number) minus(m number) number { return n.plus(m.negated()) }

func (n number) times(m number) number {
	num, okNum := product(n.num, m.num)
	den, okDen := product(n.den, m.den)
	if okNum && okDen && n.large == nil && m.large == nil {
		return number{num: num, den: den}
	}
	return number{large: new(big.Rat).Mul(n.rat(), m.rat())}
}

// over needs an m that is not zero, as does modulo.
func (n number) over(m number) number {
	if m.large != nil {
		return n.times(number{large: new(big.Rat).Inv(m.large)})
	}
	return n.times(number{num: m.den * int64(m.sign()), den: max(m.num, -m.num)})
}

func (n number) modulo(m number) number { return n.minus(n.over(m).truncated().times(m)) }

func (n number) truncated() number {
	if n.large != nil {
		return number{large: new(big.Rat).SetInt(new(big.Int).Quo(n.large.Num(), n.large.Denom()))}
	}
	return number{num: n.num / n.den, den: 1}
}

func (n number) absolute() number {
	if n.sign() < 0 {
		return n.negated()
	}
	return n
}

// index returns a number that can be a place in a list.
func (n number) index() (int, bool) {
	if !n.isWhole() || n.sign() < 0 || n.compare(whole(math.MaxInt32)) > 0 {
		return 0, false
	}
	if n.large != nil {
		return int(n.large.Num().Int64()), true
	}
	return int(n.num / n.den), true
}
