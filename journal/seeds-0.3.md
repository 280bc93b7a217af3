# 20,000 new seeds before release 0.3

At `abc56c0c`, 1,250 seeds ran from each of 870,000, 6,870,000, and 370,000 past each of these millions: 1 to 6, 8, 9, 10, 19, 20, 30, 50 and 70.
Three broke a promise. None of the three reports a wrong byte.

| Seed | What happened | Outcome |
|---|---|---|
| 6870125 | An extent spilled in a transaction that had proposed a record. Its drop left the shard to the directory, which never hears of temporaries. | Fixed: a temporary is always discarded. The seed passes; the other seeds were not run again. |
| 8370768 | The leader stuttered while another voter's link was slow. Most nodes' leases ended, and one begin got `RangeLost`. No other call did. | Open, DIR60. Untried: a leader that has itself been stopped ends no leases. |
| 20371118 | After two voters were lost, the other three were each named as slow, and passed the lead on every half second. | Open, CON60. Untried: apply `RESPITE_TICKS` to `Complaint::Named` too. |

The two cures change when leaders act, so each needs a whole run of seeds behind it.
