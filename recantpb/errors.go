package recantpb

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// Errorf returns an error that carries code to the caller.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "\uFFFD")}
}

// Invalidf returns an error with the code "invalid".
func Invalidf(format string, args ...any) *Error { return Errorf(Code_CODE_INVALID, format, args...) }

func (e *Error) Error() string {
	text := e.GetCode().Name() + ": " + e.GetMessage()
	if id := e.GetRequestId(); id != "" {
		text += " (request " + id + ")"
	}
	return text
}

// Name returns the code as HTTP and the command line spell it, such as "version_mismatch".
func (c Code) Name() string { return strings.ToLower(strings.TrimPrefix(c.String(), "CODE_")) }

var grpcCodes = map[Code]codes.Code{
	Code_CODE_INVALID:          codes.InvalidArgument,
	Code_CODE_UNAUTHENTICATED:  codes.Unauthenticated,
	Code_CODE_FORBIDDEN:        codes.PermissionDenied,
	Code_CODE_ACTOR_SUSPENDED:  codes.PermissionDenied,
	Code_CODE_NOT_FOUND:        codes.NotFound,
	Code_CODE_EXISTS:           codes.AlreadyExists,
	Code_CODE_UNCHANGED:        codes.AlreadyExists,
	Code_CODE_VERSION_MISMATCH: codes.Aborted,
	Code_CODE_GUARD_VIOLATED:   codes.FailedPrecondition,
	Code_CODE_MARKED:           codes.FailedPrecondition,
	Code_CODE_TOO_LARGE:        codes.OutOfRange,
	Code_CODE_OVERLOADED:       codes.ResourceExhausted,
	Code_CODE_UNAVAILABLE:      codes.Unavailable,
	Code_CODE_OUTCOME_UNKNOWN:  codes.Unknown,
	Code_CODE_PARTLY_APPLIED:   codes.Unknown,
}

// Stock clients and proxies take 8 KiB of trailers. A status has its message twice, once at up to three bytes for one, and its detail in base64.
const maxStatusMessage, maxDetailMessage = 512, 2048

// shortened cuts the middle out of a message, which is where a long key stands.
func shortened(message string, limit int) string {
	if len(message) <= limit {
		return message
	}
	return strings.ToValidUTF8(message[:limit/2]+"…"+message[len(message)-limit/2:], "")
}

// GRPCStatus makes gRPC send the error as a status with itself as the detail.
func (e *Error) GRPCStatus() *status.Status {
	plain := status.New(grpcCodes[e.GetCode()], shortened(e.GetMessage(), maxStatusMessage))
	if len(e.GetMessage()) > maxDetailMessage {
		e = proto.CloneOf(e)
		e.Message = shortened(e.Message, maxDetailMessage)
	}
	if detailed, err := plain.WithDetails(e); err == nil {
		return detailed
	}
	return plain
}

// AsError finds the Error in err's chain or in its gRPC status. Any other error gets the code
// otherwise, which only the caller can choose: it knows whether a write may have gone out.
// A nil err gives nil.
func AsError(err error, otherwise Code) *Error {
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	for _, detail := range status.Convert(err).Details() {
		if e, ok := detail.(*Error); ok {
			return e
		}
	}
	return Errorf(otherwise, "%v", err)
}

// CodeOf returns err's code, or CODE_UNSPECIFIED if it has none.
func CodeOf(err error) Code { return AsError(err, Code_CODE_UNSPECIFIED).GetCode() }
