"""Episodes in which the directory loses its quorum, and must wait for voters or for an operator."""

import os
import re
import shutil
import subprocess
import time

from .cluster import Trouble
from .log import now
from .mishaps import Mishaps
from .roles.intruders import STRANGER


class Resumption(Mishaps):
    EPISODES = (*Mishaps.EPISODES, "stay-away", "hidden-commit")
    BEYOND = (*Mishaps.BEYOND, "stay-away", "hidden-commit", "rebuild")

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
        start = now()
        has_resumed = self.within(60, lambda: cluster.resume(via, lost) and self.commits(via))
        self.log(unproved=lost, t0=start, t1=now())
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

    def rebuild(self) -> None:
        """Three voters lose their logs, and the runbook's rebuild is carried out. For `--first`.

        One dies a commit earlier, so a survivor has all that was confirmed, and nothing may be
        lost. Nobody has refused what is in doubt, so all of it is kept.
        """
        cluster, leader = self.cluster, self.aim("leader")
        time.sleep(self.draw.uniform(4, 10))
        first = self.draw.choice([n for n in self.voters() if n != leader])
        lost = [first, *self.draw.sample([n for n in self.voters() if n != first], 2)]
        rest = [n for n in cluster.nodes if n not in lost]
        self.harm("kill", first)
        cluster.kill(first)
        if not self.within(30, lambda: self.commits(leader)):
            raise Trouble(60, f"no commit for 30 s without node {first}")
        self.listen(list(self.crew.roles))
        self.harm("kill", *rest, *lost[1:])
        cluster.kill(*rest, *lost[1:])
        for n in lost:
            shutil.rmtree(cluster.dir / f"node-{n}" / "directory")
        rows = [cluster.rebuild(n).splitlines()[1].split() for n in rest]
        chosen = max((int(term), int(end), int(n)) for n, term, end, *_ in rows if term != "-")[2]
        self.log(rebuilt=chosen, text=cluster.rebuild(chosen, "--yes"), t=now())
        cluster.start(*rest)
        has_resumed = self.within(8, lambda: self.commits(chosen))
        self.expect(not has_resumed, 88, f"a rebuild went on although {lost} were not named")
        start = now()
        self.insist(88, chosen, "rebuild-directory", "--accept", *lost)
        cluster.start(*lost)
        cluster.forced_at = start
        self.within(60, lambda: cluster.accept(chosen))
        self.log(unproved=lost, t0=start, t1=now())
        time.sleep(8)
        doubts = self.insist(89, chosen, "doubts")
        for name in re.findall(r'changed "([^"]+)"', doubts):
            self.expect_doubt(self.draw.choice(rest), name)
        self.insist(89, chosen, "doubts", "keep", "--all")
        self.log(doubted=doubts, t0=start, t1=now())

    def expect_doubt(self, via: int, name: str) -> None:
        import saltpan

        end = "ok"
        try:
            saltpan.connect(self.cluster.dir, node=via).open(name)
        except saltpan.Unavailable:
            return
        except saltpan.Error as error:
            end = type(error).__name__
        self.expect(end == "InDoubt", 89, f"opening {name}, which is in doubt, gave {end}")

    def insist(self, promise: int, via: int, *words: object) -> str:
        """Runs a command until it succeeds, and returns what it printed."""
        deadline = now() + 60
        while not (done := self.cluster.run(via, *words, timeout=40)) or done.returncode:
            if now() > deadline:
                raise Trouble(promise, f"{words} fails: {done and done.stderr[-300:]}")
            time.sleep(0.5)
        return done.stdout
