package local

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

// Free ports are drawn from below the range that the kernel hands out, which some systems begin at 16,384.
// One from that range can go to any socket before its node binds it, or while the node is down.
const (
	firstFreePort = 10_000
	freePortSpan  = 6_000
	freePortDraws = 100
	// reserveFor outlasts a test or a drill, whose nodes leave their ports free while they are down. The process's end cuts it short.
	reserveFor = time.Hour
)

// FreePorts returns the first of count consecutive ports that nothing on loopback listens on, or has just drawn.
func FreePorts(count int) (base int, err error) {
	for range freePortDraws {
		base = firstFreePort + rand.IntN(freePortSpan-count)
		if err = reserve(loopbackAddrs(base, count)); err == nil {
			break
		}
	}
	return base, err
}

// reserve keeps other draws, in any process, off free ports for a while. It holds their numbers in UDP, which leaves TCP to the nodes.
func reserve(addrs []string) error {
	var held []net.PacketConn
	release := func() {
		for _, conn := range held {
			conn.Close()
		}
	}
	for _, addr := range addrs {
		conn, err := net.ListenPacket("udp", addr)
		if err != nil {
			release()
			return fmt.Errorf("a port is taken: %w", err)
		}
		held = append(held, conn)
	}
	if err := tryListening(addrs); err != nil {
		release()
		return err
	}
	time.AfterFunc(reserveFor, release)
	return nil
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
