# Five gaps in a provider's tokens

| Gap | Chosen | Rejected |
| --- | --- | --- |
| A token dated ahead outlived its subject's revocation | The revocation reaches a minute forward, which is the most that a token may be dated ahead | Refusing tokens that are dated ahead at all: the same token works once its date has come |
| Another client's token, with `azp` | Refuse it if it has other audiences too, unless `clients` lists the client | Always requiring `azp` to be the audience: access tokens name the calling client there, and the manual allows them |
| A withdrawn key, and an outage of the key endpoint | Our own copy of the keys, parsed and checked by go-jose. Claims remember their key's thumbprint | go-oidc's `RemoteKeySet`: it drops a withdrawn key only on meeting an unknown one, and making a new set loses the good keys |
| No `email_verified` | `email_domains` | A switch that trusts every address: where guests choose their own, anyone could take a clerk's name |
