"""The ocean model Veros, unchanged, with its state in the pool in place of its restart files.

    pip install veros mpi4py
    saltpan run --restartable --mpi --ranks 6 -- python acc.py 30

It runs Veros's own channel setup for so many days, and saves each. The number of ranks must divide
the 42 latitudes. Veros exchanges its halos by MPI, as always.
"""

import sys

from veros import runtime_settings

import saltpan

pool, team = saltpan.connect(), saltpan.team()
runtime_settings.update(num_proc=(1, team.size), diskless_mode=True, linear_solver="scipy")

# Veros's settings must come before its core is imported.
from veros.setups.acc_basic import ACCBasicSetup  # noqa: E402

model = ACCBasicSetup()
model.setup()
values, steps_a_day = model.state.variables, round(86400 / model.state.settings.dt_tracer)

# What Veros would put in a restart file, as one tile for each rank. A tile keeps its halos: filling
# them by an exchange, as Veros's own restart does, would change those of the tendencies.
fields, counters = {}, ["itt"]
for name, meta in model.state.var_meta.items():
    if meta.active and meta.write_to_restart and meta.dims:
        tile = getattr(values, name)
        shape, dims = (team.size, *tile.shape), ("rank", *meta.dims)
        fields[name] = pool.create(f"veros/{name}", shape, tile.dtype, dims=dims)
    elif meta.active and meta.write_to_restart:
        counters.append(name)

team.declare_restartable()  # One day passes only that state to the next.
for step in team.steps(int(sys.argv[1])):
    if values.itt != step.number * steps_a_day:  # The job has been restarted.
        reading = step.transaction(*(it.read(team.rank) for it in fields.values()))
        with reading as tiles, values.unlock():
            values.update({name: tile.copy() for name, tile in zip(fields, tiles, strict=True)})
            values.update({name: team.state[name] for name in counters})
    for _ in range(steps_a_day):
        model.step(model.state)
    with step.transaction(*(it.write(team.rank) for it in fields.values())) as tiles:
        for name, tile in zip(fields, tiles, strict=True):
            tile[...] = getattr(values, name)
    team.state.update({name: getattr(values, name).item() for name in counters})
