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
