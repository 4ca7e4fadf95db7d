package cluster

// Actor is who history says made the changes that the cluster makes itself.
const Actor = "_cluster"
