package replica

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Raft's messages travel as plain protobuf. The library allocates each number of a message by itself, which
// made decoding cost more than Raft's own step. So the common fields are handled here, with one
// allocation for a message's numbers, and a message with any other field goes to the library.

// The fields of raftpb.Message.
const (
	messageType protowire.Number = iota + 1
	messageTo
	messageFrom
	messageTerm
	messageLogTerm
	messageIndex
	messageEntries
	messageCommit
	_
	messageReject
	messageRejectHint
)

// The fields of raftpb.Entry.
const (
	entryType protowire.Number = iota + 1
	entryTerm
	entryIndex
	entryData
)

func appendMessage(buf []byte, m *raftpb.Message) []byte {
	if m.Snapshot != nil || m.Context != nil || m.Vote != nil || m.Responses != nil {
		buf, err := proto.MarshalOptions{}.MarshalAppend(buf, m)
		if err != nil {
			panic(err) // the message has no required or text fields
		}
		return buf
	}
	buf = appendNumber(buf, messageType, m.Type)
	buf = appendNumber(buf, messageTo, m.To)
	buf = appendNumber(buf, messageFrom, m.From)
	buf = appendNumber(buf, messageTerm, m.Term)
	buf = appendNumber(buf, messageLogTerm, m.LogTerm)
	buf = appendNumber(buf, messageIndex, m.Index)
	buf = appendNumber(buf, messageCommit, m.Commit)
	buf = appendNumber(buf, messageRejectHint, m.RejectHint)
	if m.Reject != nil {
		buf = appendNumber(buf, messageReject, new(protowire.EncodeBool(*m.Reject)))
	}
	for _, e := range m.Entries {
		var room [4 * (1 + 10)]byte
		head := appendNumber(appendNumber(appendNumber(room[:0], entryType, e.Type), entryTerm, e.Term), entryIndex, e.Index)
		if e.Data != nil {
			head = protowire.AppendVarint(protowire.AppendTag(head, entryData, protowire.BytesType), uint64(len(e.Data)))
		}
		buf = protowire.AppendVarint(protowire.AppendTag(buf, messageEntries, protowire.BytesType), uint64(len(head)+len(e.Data)))
		buf = append(append(buf, head...), e.Data...)
	}
	return buf
}

func appendNumber[N ~int32 | ~uint64](buf []byte, field protowire.Number, n *N) []byte {
	if n == nil {
		return buf
	}
	return protowire.AppendVarint(protowire.AppendTag(buf, field, protowire.VarintType), uint64(*n))
}

// decodeMessage returns a message that shares no memory with data.
func decodeMessage(data []byte) (*raftpb.Message, error) {
	if m := decodeCommonMessage(data); m != nil {
		return m, nil
	}
	m := &raftpb.Message{}
	return m, proto.Unmarshal(data, m)
}

// decodeCommonMessage returns nil for a message that is malformed or has a rare field.
func decodeCommonMessage(data []byte) *raftpb.Message {
	m := new(struct {
		raftpb.Message
		kind    raftpb.MessageType
		reject  bool
		numbers [messageRejectHint + 1]uint64
	})
	for len(data) > 0 {
		field, kind, n, content, rest := cutField(data)
		if data = rest; field == messageEntries && kind == protowire.BytesType {
			e := decodeCommonEntry(content)
			if e == nil {
				return nil
			}
			m.Entries = append(m.Entries, e)
			continue
		}
		if kind != protowire.VarintType || field > messageRejectHint {
			return nil
		}
		number := &m.numbers[field]
		switch *number = n; field {
		case messageType:
			m.kind, m.Type = raftpb.MessageType(n), &m.kind
		case messageReject:
			m.reject, m.Reject = n != 0, &m.reject
		case messageTo:
			m.To = number
		case messageFrom:
			m.From = number
		case messageTerm:
			m.Term = number
		case messageLogTerm:
			m.LogTerm = number
		case messageIndex:
			m.Index = number
		case messageCommit:
			m.Commit = number
		case messageRejectHint:
			m.RejectHint = number
		default:
			return nil
		}
	}
	return &m.Message
}

func decodeCommonEntry(data []byte) *raftpb.Entry {
	e := new(struct {
		raftpb.Entry
		kind        raftpb.EntryType
		term, index uint64
	})
	for len(data) > 0 {
		field, kind, n, content, rest := cutField(data)
		switch data = rest; {
		case field == entryData && kind == protowire.BytesType:
			e.Data = bytes.Clone(content)
		case kind != protowire.VarintType:
			return nil
		case field == entryType:
			e.kind, e.Type = raftpb.EntryType(n), &e.kind
		case field == entryTerm:
			e.term, e.Term = n, &e.term
		case field == entryIndex:
			e.index, e.Index = n, &e.index
		default:
			return nil
		}
	}
	return &e.Entry
}

// cutField takes a number or some bytes from the front of data. For anything else the field is zero.
func cutField(data []byte) (_ protowire.Number, _ protowire.Type, n uint64, content, rest []byte) {
	field, kind, tagSize := protowire.ConsumeTag(data)
	size := -1
	if tagSize > 0 && kind == protowire.VarintType {
		n, size = protowire.ConsumeVarint(data[tagSize:])
	} else if tagSize > 0 && kind == protowire.BytesType {
		content, size = protowire.ConsumeBytes(data[tagSize:])
	}
	if size < 0 {
		return 0, 0, 0, nil, nil
	}
	return field, kind, n, content, data[tagSize+size:]
}
