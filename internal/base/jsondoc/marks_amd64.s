#include "textflag.h"

// SPREAD fills X4 with the byte that a word repeats.
#define SPREAD(word) \
	MOVQ       word, AX; \
	MOVQ       AX, X4;   \
	PUNPCKLQDQ X4, X4

// PART stores a bit for each of a register's bytes that equals X4's.
#define PART(bytes, into) \
	MOVO     bytes, X5; \
	PCMPEQB  X4, X5;    \
	PMOVMSKB X5, into

// MATCH stores a bit for each byte of X0 to X3 that equals X4's.
#define MATCH(field) \
	PART(X0, AX);  \
	PART(X1, BX);  \
	PART(X2, CX);  \
	PART(X3, DX);  \
	SHLQ $16, BX;  \
	SHLQ $32, CX;  \
	SHLQ $48, DX;  \
	ORQ  BX, AX;   \
	ORQ  DX, CX;   \
	ORQ  CX, AX;   \
	MOVQ AX, field(DI)

#define EACH(op) \
	op X4, X0; \
	op X4, X1; \
	op X4, X2; \
	op X4, X3

// func classify(m *marks, block *[blockBytes]byte)
TEXT ·classify(SB), NOSPLIT, $0-16
	MOVQ  m+0(FP), DI
	MOVQ  block+8(FP), SI
	MOVOU (SI), X0
	MOVOU 16(SI), X1
	MOVOU 32(SI), X2
	MOVOU 48(SI), X3

	SPREAD($0x2222222222222222)
	MATCH(0)
	SPREAD($0x5c5c5c5c5c5c5c5c)
	MATCH(8)

	// Raise the control characters to a space. Then give brackets the bit that makes them braces.
	SPREAD($0x2020202020202020)
	EACH(PMAXUB)
	MATCH(32)
	EACH(POR)
	SPREAD($0x7b7b7b7b7b7b7b7b)
	MATCH(16)
	SPREAD($0x7d7d7d7d7d7d7d7d)
	MATCH(24)
	RET
