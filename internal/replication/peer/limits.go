package peer

// MaxPayloadBytes is what a message can carry beside its envelope.
const MaxPayloadBytes = maxMessageBytes - 1<<20
