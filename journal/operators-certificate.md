# The operator's own certificate

Callers who come through a balancer ask for its name, which the cluster's certificates do not have. So they had to switch the check off.

| Who gets the operator's certificate | Outcome |
| --- | --- |
| Every caller | A joining node and every client that trusts only `ca.pem` would fail from the moment that it is set |
| Those who ask for a name that it covers | The same, if it is a wildcard over the nodes' names, as is usual |
| **All but those who ask for the node's own address** | Chosen. Nothing that worked stops working. A browser that goes straight to a node still needs `ca.pem` |

TLS sends no name for an IP address. So a node whose own address is one cannot serve the operator's certificate to callers who come by the balancer's IP.

The files are read every 5 s, and not at a handshake, so that a hung disk holds up no caller. A pair that does not fit is logged once, and the last one stays.
