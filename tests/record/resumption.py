"""Episodes in which the directory loses its quorum, and must wait for voters or for `resume`."""

import os
import shutil
import subprocess
import time

from .mishaps import Mishaps
from .roles.intruders import STRANGER


class Resumption(Mishaps):
    EPISODES = (*Mishaps.EPISODES, "stay-away", "hidden-commit")
    BEYOND = (*Mishaps.BEYOND, "stay-away", "hidden-commit")

    def expect_to_wait(self, via: int, why: str) -> None:
        has_resumed = self.within(8, lambda: self.commits(via))
        self.expect(not has_resumed, 85, f"a commit was made {why}")

    def expect_refusal(self, via: int, lost: list[int], why: str, user: int | None = None) -> None:
        done = self.cluster.run(via, "resume", "--lost", *lost, timeout=40, user=user)
        self.expect(not done or done.returncode, 86, f"`resume --lost` of {lost} passed {why}")

    def stay_away(self) -> None:
        """After a power cut, the pool goes on without two voters, but only on an operator's word.

        At the next power cut their old logs are the first to come back, with one of the others.
        """
        cluster = self.cluster
        *lost, late = self.draw.sample(self.voters(), 3)
        rest = [n for n in cluster.nodes if n not in (*lost, late)]
        via = self.draw.choice(rest)
        self.cut_power()
        cluster.start(*rest)
        time.sleep(4)
        self.expect_refusal(via, [*lost, late], "although two voters were left")
        cluster.start(late)
        self.expect_to_wait(via, f"after a power cut, without voters {lost} or `resume`")
        if not os.environ.get("RECORD_CHECK_ONE_USER"):
            self.expect_refusal(via, lost, "for a user who is no operator", STRANGER)
        has_resumed = self.within(60, lambda: cluster.resume(via, lost) and self.commits(via))
        self.expect(has_resumed, 86, f"no commit for a minute of `resume` without {lost}")
        time.sleep(self.draw.choice([1, 4, 8]))
        cluster.kill(*rest, late)
        cluster.start(*lost, late)
        self.expect_to_wait(self.draw.choice(lost), f"by {late} and the lost voters {lost}")
        cluster.start(*rest)

    def hidden_commit(self) -> None:
        """Two voters are cut off, and the others stop. One returns with its disk of that time.

        Those three agree with each other, and lack the commits that were made meanwhile.
        """
        cluster = self.cluster
        if not cluster.has_net:
            return self.stay_away()
        old, *others = self.draw.sample(self.voters(), 5)
        behind, ahead, flash = others[:2], others[2:], cluster.dir / f"node-{old}"
        near = [n for n in cluster.nodes if n not in behind]
        self.harm("isolate", *behind)
        heal = cluster.block((near, behind), (behind, near))
        subprocess.run(["cp", "-a", flash, f"{flash}.old"], capture_output=True)
        self.within(3, lambda: self.commits(old))
        self.harm("kill", *ahead), self.harm("old-disk", old)
        cluster.kill(old, *ahead)
        shutil.rmtree(flash)
        os.rename(f"{flash}.old", flash)
        heal()
        cluster.start(old)
        self.expect_to_wait(behind[0], f"by {behind}, which were cut off, and {old}'s old disk")
        cluster.start(*ahead)
