# Tokens without clocks

**Problem.** A revocation was a moment, and covered the tokens that were dated before it. So [a token from a fast clock](bugs/N-api-a-token-from-a-fast-clock-is-not-revoked.md)
outlived it, and [a fleet on empty folders](bugs/N-security-empty-folders-lift-every-revocation.md) took every token that had been revoked.

| option | verdict |
| --- | --- |
| A list of valid tokens in the catalog | Sound, but no token could be made before the founding or during an outage, and all earlier tokens would end. |
| A counter in the authority's folder | That folder may be copied, and `revoke` does not need it. |
| **A token names its cluster, and the last revocation of its name** | `baton token` asks the cluster for both. Any later revocation has a higher number, and ends it. |

A revocation's number is still a moment, or one more than the last, so earlier tokens and revocations keep their meaning.
If no cluster answers, the command makes a token of the earlier kind and says so, as an admin needs one to repair a cluster. Both bugs remain for such a token.
