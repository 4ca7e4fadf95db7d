package local

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
)

// Free ports are drawn from below the range that the kernel hands out. One from that range can go to
// any socket before its node binds it, or while the node is down.
const (
	firstFreePort = 10_000
	freePortSpan  = 10_000
	freePortDraws = 100
)

// FreePorts returns the first of count consecutive ports that nothing on loopback listens on.
func FreePorts(count int) (base int, err error) {
	for range freePortDraws {
		base = firstFreePort + rand.IntN(freePortSpan-count)
		if err = tryListening(loopbackAddrs(base, count)); err == nil {
			break
		}
	}
	return base, err
}

// freeAddrs returns addresses that nothing listens on: from base upward, or any if it is zero.
func freeAddrs(base, count int) (addrs []string, err error) {
	switch highest := math.MaxUint16 + 1 - count; {
	case base < 0 || base > highest:
		return nil, fmt.Errorf("the base port must be from 1 to %d, not %d", highest, base)
	case base == 0:
		base, err = FreePorts(count)
	default:
		err = tryListening(loopbackAddrs(base, count))
	}
	return loopbackAddrs(base, count), err
}

func loopbackAddrs(base, count int) []string {
	addrs := make([]string, count)
	for i := range addrs {
		addrs[i] = net.JoinHostPort("127.0.0.1", strconv.Itoa(base+i))
	}
	return addrs
}

func tryListening(addrs []string) error {
	for _, addr := range addrs {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("a port is taken: %w", err)
		}
		listener.Close()
	}
	return nil
}
