package client

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/store/packed"
	"github.com/harbor-mutual/recant/recantpb"
)

// takingPackedValues is for a stream. Nodes of older releases ignore the header.
func takingPackedValues(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, recantpb.PackedValuesHeader, "1")
}

// unpackRecords builds the values that came as they are stored. One that cannot be built fails its key, which is then read again.
func unpackRecords(unpacker *packed.Unpacker, records []*recantpb.Record) {
	for i, record := range records {
		if len(record.PackedValue) == 0 {
			continue
		}
		value, err := unpacker.Unpack(record.PackedValue)
		if record.Value, record.PackedValue = value, nil; err != nil {
			records[i] = &recantpb.Record{Key: record.Key, Error: damagedValue(record.Key, record.Version, err)}
		}
	}
}

func damagedValue(key string, version uint64, err error) *Error {
	return recantpb.Errorf(CodeUnavailable, "the value of %q at %v came damaged: %v", key, Version(version), err)
}
