# Single sign-on

## The problem

A team that tried Shoal had to hand each analyst a token that never expired, and to remember it when they left. Their other tools sit behind a proxy that signs people on.

## Options

They were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Shoal runs the login itself, with redirects and a session cookie | Every node would need a client secret, a callback address and a shared store of sessions. |
| Trust a header in which the proxy names the person | Nodes are reached directly by relays, so anybody could send that header. |
| Swap the provider's token for one of Shoal's own | Each sign-on would write the ledger's table of tokens, which holds 3,000. |
| **Check the provider's signed token on every call** | Chosen. A node keeps only the provider's public keys. The cost is that a person cannot be cut off before their token expires, except by changing the roles. |

The provider is part of the table of tokens, so the same lease bounds how long a change takes. A restore drops it. Revoked tokens are recorded outside the ledger so that a restore cannot bring them back, and a provider is not.

## Calls from other sites

A bearer token is never sent by a browser unasked, so Shoal needed no guard before. A proxy's cookie changes that. We could not demand a header of our own, since a script that sends the provider's token looks
just like the proxy. So the node goes by `Sec-Fetch-Site` and `Origin`, which a page cannot set and a script does not send.

The proxy can also sign somebody else on in another tab. The console therefore says whom it shows, and a call under another name is refused.

## The trial

We ran Glewlwyd 2.7.5, oauth2-proxy 7.15.1, one node and Chromium on loopback. A person signed on through the code flow, opened the queue and gave a verdict under their own name. A page on another port
sent a claim with the proxy's cookie, and got 403. After the provider's key was replaced, the next sign-on worked with no change to Shoal. The tests use a small provider of their own, so they need neither program.
