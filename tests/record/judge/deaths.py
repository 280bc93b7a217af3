"""Traces each SIGBUS to a cause in the record."""

import math
import re
import signal
from typing import Any

from .errors import Errors

Event = dict[str, Any]

CRASH = "a crash of its node took what it had written or spilled"
STAYED_AWAY = "its node stayed away for longer than it waits"
NOT_KEPT = "its version need not have been kept through its node's restart"
SCRATCH = "scratch bytes were lost"
OVER_TWO = "over two nodes were lost"
RELEASED = "its silent node's bytes made room for a commit"
ALLOWED = (CRASH, STAYED_AWAY, NOT_KEPT, SCRATCH, OVER_TWO, RELEASED)
IN_VAIN = "its silent node's bytes were given up while a write did not fit (K20)"
NEEDLESSLY = "its silent node's bytes were given up, and no write lacked room"
UNKNOWN = "nothing in the record explains it"

GONE = "its version is gone|out of touch"
HEARD_FOR_S = 1.5  # A leader may act on a write that has just given up.
WAITS_S = 8  # For room, and then it is refused.
# Calls that store bytes, but note no `effects`.
STORING = ("store", "overflow", "bystand", "column", "total", "publish", "prime", "batch")


def may_write(op: Event, last_words: str) -> bool:
    """Whether this call may have a view that writes the array which a dying program names."""
    intents = op.get("intents", [("", "unknown")])
    named = [intent for key, intent in intents if f'"{key.split("#")[0]}"' in last_words]
    return set(named or (intent for _, intent in intents)) != {"read"}


class Deaths(Errors):
    def cause_of(self, death: Event, views: list[Event]) -> tuple[str, str]:
        """A cause, and the facts behind it."""
        words = "cannot reach" + "|a forked child will die" * (death["role"] == "forked child")
        if death["code"] != -signal.SIGBUS or not re.search(words, death["text"]):
            return UNKNOWN, "it is no SIGBUS with a message"
        last_words = death["text"].splitlines()[-1]
        spills = [
            (e["node"], e["t"]) for e in self.events["spills"] if e["spills"] == death["died"]
        ]
        spans = [(op["node"], op["t0"]) for op in views] + spills
        written = [(op["node"], op["t0"]) for op in views if may_write(op, last_words)]
        written += spills if "a temporary" in last_words else []
        if death["role"] == "scratcher" and re.search("cannot reach .*scratch", death["text"]):
            return SCRATCH if any(e["t0"] < death["t"] for e in self.episodes) else UNKNOWN, ""
        if spans and "are lost" in last_words and self.has_lost_three(death):
            return OVER_TWO, ""
        if spans and death["t"] > self.destroyed:
            return OVER_TWO, ""
        if any(not end["is_clean"] for span in written for end in self.ends(*span, death["t"])):
            return CRASH, ""
        if any(self.has_waited_in_vain(*span, death["t"]) for span in spans):
            return STAYED_AWAY, ""
        if any(self.may_lose_versions(death["died"], *span, death["t"]) for span in spans):
            return NOT_KEPT, ""
        for node, t0 in spans if re.search(GONE, last_words) else ():
            for release in self.forced_releases(node, t0, death["t"]):
                return self.need_for(release)
        return UNKNOWN, f"its views' nodes and begins: {spans}"

    def has_lost_three(self, death: Event) -> bool:
        """Whether over two nodes were out at that moment. These episodes mend them all at once."""
        return any(
            each["episode"] in ("three", "no-quorum")
            and each["harms"][2]["t"] < death["t"] < each["mended"] + 2
            for each in self.episodes
        )

    def forced_releases(self, node: int, t0: float, t1: float) -> list[Event]:
        """Those that a leader logged before the node itself had learnt that its lease was over."""

        def is_forced(release: Event) -> bool:
            ends = (e for e in self.events["expired"] if e["expired"] == node)
            earlier = [e for e in ends if e["incarnation"] < release["lapsed_at"]]
            return bool(earlier) and release["t"] < max(each["t"] for each in earlier)

        own = (e for e in self.events["released"] if e["released"] == node and t0 < e["t"] < t1)
        return sorted(filter(is_forced, own), key=lambda each: each["t"])

    def need_for(self, release: Event) -> tuple[str, str]:
        """The log does not say which write was waiting, so all that were open count."""
        t = release["t"]
        writes = [op for op in self.ops.values() if op.get("effects") or op["kind"] in STORING]
        writes = [
            {key: op.get(key) for key in ("op", "role", "node", "t0", "t1", "result")}
            for op in writes + self.events["took"]
            if op["node"] != release["released"]
            and op["t0"] < t < op.get("t1", math.inf) + HEARD_FOR_S * (op.get("result") != "ok")
        ]
        results = {each["result"] for each in writes}
        full = [each for each in ("flash", "directory") if self.was_full(each, t, t)]
        facts = f"{release}; full: {full}; open writes: {writes[:8]}"
        is_late = lambda each: each["result"] == "Refused" and each["t1"] - each["t0"] > WAITS_S
        if "NoSpace" in results or any(map(is_late, writes)):
            return IN_VAIN, facts
        return RELEASED if full and "ok" in results else NEEDLESSLY, facts
