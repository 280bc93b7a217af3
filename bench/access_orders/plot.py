"""Plots time for each element against the number of steps, from the benchmark's output.

python bench/access_orders --orders read,write --steps 10,100,1000 | python plot.py steps.png
"""

import re
import sys
from collections import defaultdict

import matplotlib.pyplot as plt

LINE = re.compile(r"(\w+) (\d+) steps (\d+) threads (\d+) bits: [\d.]+ s, ([\d.]+) ns")

curves: dict[str, list[tuple[int, float]]] = defaultdict(list)
for order, steps, threads, bits, ns in LINE.findall(sys.stdin.read()):
    curves[f"{order}, {threads} thread(s), {bits} bits of noise"].append((int(steps), float(ns)))
figure, axes = plt.subplots(figsize=(6, 3.5), layout="constrained")
for label, points in curves.items():
    axes.loglog(*zip(*sorted(points), strict=True), "o-", label=label)
axes.set(xlabel="time steps", ylabel="ns for each element")
axes.grid(which="both", alpha=0.3)
axes.legend()
figure.savefig(sys.argv[1], dpi=80)
