# TLS for both kinds of connections

## Problem

Keys, values and the password crossed the network in clear text. Redis clients expect TLS with a certificate. The links to memory servers have other needs: every command and every application that links the library is a client, and a pool must be able to turn encryption on without a stop.

## Options for the links

| Option | Assessment |
| --- | --- |
| Certificates, and a CA file for each client | It is familiar. But every client needs a further option, each certificate must name the address that `init` has stored, and an expired one stops the pool. |
| A key pair that is derived from the token | It needs no files. A relay can still pose as a server without TLS and pass the client's proof on, and two tokens would need two keys. |
| A pre-shared key | rustls has no external pre-shared keys. |
| **A random raw public key, and proofs of the token that cover the channel binding** | Chosen. It is the construction of SCRAM-PLUS, with the exporter of RFC 9266. Only the server has an option. |

The first message of the server stays in clear text and announces TLS, so servers of both kinds can be mixed. A relay that removes the announcement gets a proof without a binding, which the server refuses. Like an observer without TLS, it can then try to guess the token offline.

The first version used `ring`, whose provider rustls has deprecated. `aws-lc-rs` adds about 40 s of CPU time to a first build.

## TLS as a codec

Both event loops are edge-triggered, and take a short read as proof that a socket is empty. A TLS stream that buffers plaintext would break that, and the RESP server also compares its sent bytes with those that the kernel has had acknowledged. So `TlsCodec` only converts bytes: each read is decrypted whole, and the send buffers hold records.

The RESP server tells a half-close from a client that has given up by the time between the last input and the end of the stream. With TLS the close is input itself, so every close cancels the pending commands.

## Cost

On 32 cores the parcel mix saturated at 7.2M, 8.1M, 4.1M, 5.3M, 6.9M and 7.1M operations per second with TLS on the links, and at 10.1M to 11.3M without. That is more than the cipher should take for 363 bytes per operation.
The codec allocates and copies each frame twice in each direction. 
A later profile of the memory servers, on a busy machine, had 30% of the samples in `memmove` and 7% in AES. A server now passes its records to one vectored write instead of joining them, a worker writes them into the buffer
of its request, and the 64 KiB for each receive are no longer zeroed. That gave 7.4M, 8.0M and 7.5M against 7.1M, 7.6M and 7.3M in alternating runs, and 12.1M without TLS in one.

So most of the gap remains. The 12 servers of those runs share 6 cores, which the mix nearly fills without TLS, and we did not measure which side was the limit. rustls copies each sent byte once and each
received byte twice, in pieces of 4 KiB. Kernel TLS or a record layer of our own would avoid that, and neither was tried.
