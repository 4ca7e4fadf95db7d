package rawio

import (
	"time"

	"golang.org/x/sys/unix"
)

func unanswered(fd uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Never
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond
}

func resends(fd uintptr) int {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Retransmits)
}
