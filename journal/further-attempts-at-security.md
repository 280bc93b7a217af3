# Further attempts at the open holes

These follow [the earlier ones](security-loose-ends.md#what-was-tried-on-those-that-stay-open). A developer (a model) made them on one busy machine of 32 cores.

| Bug | Attempt | Result |
|---|---|---|
| SEC29, a taken port | In a trial with plain sockets, another process of the node's user keeps the port bound with `SO_REUSEPORT`, and does not listen. | Other users cannot bind it, and connections are refused, so a dead node looks gone. But two nodes can then listen on one port in silence, and the port is anyone's before the keeper starts or after it ends. Not built. |
| SEC30, a filled cap | The stand-in's cgroup had the kernel's killing switched off. | The node lived, and hung: a write of 8 MiB had not ended after 15 s. The file stays charged while a process outside holds it. A hung node is worse than a dead one. |
| SEC36, shifted blame | Wider margins for being blamed alike, in the unit test of `suspects.rs`. | At 1/64, 1/16 and 1/8 of 256 MiB, the guilty user kept 71, 85 and 103 MiB. Each only moves the size of the rise that shifts the blame, and gives the guilty that much more. Not kept. |
| SEC31, dead bytes | Only read. | It takes a charge. Quotas are checked as an entry is applied, so that needs the next `Rules`. The leader does not decode a command before it logs it. |
| SEC32, a second version | Only read. | The flash cannot hold both, so it still needs reads that can be revoked. |
| KN18, seven users take all calls between two nodes | **Fixed.** When the shared calls are taken, each user has eight from a reserve of 1,024. | It now takes 128 users. The test is `net::the_slow_calls_of_many_users_hold_up_no_other`. |
| KN18, pauses of over a second | `--only tiles --seed 4 --seconds 40`, at `406616a7`. | Not reproduced: the longest was 0.70 s. Nothing was changed for it, so it stays listed. |
| KN19, a flood of `locate` | `--only raw-locations --seed 5011 --seconds 100`, at `406616a7`. | Not reproduced: 3.4 million calls, and no node over 198 MiB of 256. The first sighting came after other attacks, so it stays listed. |

KN25, nodes that are named slow with no fault, was only read. It was seen on 512 virtual machines and on starved stand-ins, which may really have been slow. No test is known that shows a wrong naming.
