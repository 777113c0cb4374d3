# Standing requests

## Problem

In `returning-small.toml`, 56 of the 137 s over the limit were idle uplinks, mostly of undialable holders. An undialable joiner had 128 attempts,
half of which pass both routers and a third of which reach liars, so it kept about 42 honest undialable peers. They were paired at random,
so a holder of 100 Mbit/s had as few joiners as one of 2.

## Design

A joiner leaves a request at each introducer, and a holder with a spare uplink leaves an offer at six. Either waits until the other arrives.
A holder renews until its load is `Serving`, so its joiners grow with its uplink.

| Choice | Alternative, and why not |
| --- | --- |
| Offers wait at introducers while nothing happens. | Offering once peers are loaded costs the 3 s of that average, and up to 10 s for an announcement. |
| Both sides list two bytes of each key that they know. | With the holder's list alone, its five other offers were out of date after each match. A lone joiner then found 70 of 80 holders in 20 s. |
| Ordinary requests stay. | They reach holders and introducers that run 0.2.0, and liars cannot make the new path worse than the old. |
| An attempt that connects is refunded. | The budget protects third parties, and such a peer has consented. |
| A joiner's matches are outside the budget of 128. | Lying introducers would spend it in seconds. Each still has its backoff, each subnet gets one attempt in 10 minutes, and a liar can direct as many dials by records. |
| A holder ignores the backoff while its dialed peers are loaded. | False requests fail at honest introducers too, and would have raised every backoff to 512 s before a stampede. A third of peers cannot feign the load, and the budget still applies. |
