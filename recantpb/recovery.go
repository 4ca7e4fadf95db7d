package recantpb

// VouchWouldLose begins the message with which a vouch is refused because its plan has a gap.
const VouchWouldLose = "to go on from the nodes in reach may lose acknowledged writes"
