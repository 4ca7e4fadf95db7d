# Debian's nginx could not reach a node

- **Found by:** A model tester.
- **How it showed:** It gave 502, as it offers at most TLS 1.2 to an upstream.
- **Cause:** Client ports had the peers' configuration.
- **Fix:** They take TLS 1.2 too, with forward secrecy and authenticated ciphers only. Peers still need 1.3.
- **Test:** `callertls.TestOnlyTheNodesOwnAddressGetsTheClustersCertificate`.
