# One budget for all responses

## The problem

A viewer could ask for a 15 MiB bag on 200 connections and read none of them. Each answer was built whole and queued,
and a coordinator with 2 GiB of heap did not survive that. Streams asked a leader for pages of 4 MiB whenever their socket's queue looked empty.

## Options

| option | what is wrong with it |
|---|---|
| Count the bytes as they are written | Too late. The leader has built all 200 replies by then. |
| Reserve the largest possible reply before asking | A read may take 16 MiB, so only four reads of one tuple could run at once. |
| Reserve a little, and let the leader say how much it needs | Built. A large read costs up to three more round trips. |

The first two were ruled out on paper. Closing a stalled connection needed Netty's channel, because an orderly close first waits for the
bytes that the client is not taking.

## What the first version got wrong

It had two shares, for large and small responses. Stalled streams hold pages of 200 KB, which counted as small, so they filled the
share that ordinary reads need. Streams now have a third.

Three coordinators with 2 GiB of heap each, 256 streams and 200 reads of 15 MiB that nobody reads, and 25 s of 200 KB transactions:

| | slowest small read | slowest small transaction | most room held |
|---|---|---|---|
| 0.1.0 | a response broke off in the 20th round, which ended the run | | |
| two shares | 3,044 ms | 74 ms | 106 MiB |
| three shares | 66 ms | 41 ms | 92 MiB |

`checks/demo/test_records.py` keeps the case, without the timing.

## Room for safety keys

Keeping the last eighth of the room for `safety` would not work: an answer's size is known only once it is decided, so thousands of
large transactions can be admitted together and overfill any part that is kept free. `safety` answers are counted apart instead. A new
leader starts that count at zero, so each failover can add one more such allowance for eleven minutes.
