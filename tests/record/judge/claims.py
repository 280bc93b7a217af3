"""Checks the answers that roles knew beforehand: see roles/trials.py."""

from .races import Races


class Claims(Races):
    def claims(self):
        for each in self.events["login"]:
            self.expect(not each["counts"], [162], "a programs-only node counted", text=str(each))
        for claim in (each for each in self.events["claim"] if each["claim"] in self.ops):
            op, needs = self.ops[claim["claim"]], claim["needs"] or ()
            span = {"t0": op["t0"], "t1": claim["t"]}
            if needs == "calm" and not self.is_calm(span):
                continue
            if needs != "calm" and any(self.excused(node, *span.values()) for node in needs):
                continue
            text = f"{claim['got']} is not among {claim['allowed']}"
            self.expect(
                claim["got"] in claim["allowed"], claim["promises"], claim["kind"], op, text
            )
