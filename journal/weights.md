# Weights and priorities

## The problem

An audit of 3.7 s took 24 s beside four other tenants, and 27 s beside eight jobs of its own tenant. The target is 1.4 times its time alone, with a weight of 20 or a
high priority, for steps of 10 ms and of 10 s. Every other job must still finish.

Dividing each tenant's used time by its weight is enough for short steps. It does nothing for long ones: after 40 ms every tenant gets threads of its own, and the operating
system divides the cores equally. The queue also forgives all debt beyond 100 ms for each slot, so steps longer than that alternate whatever their weights.

## Options for long steps

Only the last was built.

| option | why, or why not |
| --- | --- |
| A nice value for each thread | It loses no work. But an unprivileged thread cannot regain its priority, and the range of 22 to 1 leaves no room for priorities. |
| Limit only the steps that start | Four tenants' running steps still take four fifths of the cores for up to 50 s. |
| Preempt every lighter step at once | A job of one millisecond would discard an hour's work, and lighter steps could starve. |
| Protect each preempted step for longer, as between equal tenants | The protection is paid afterwards, so it can take four times its share within one job. |
| **Limits on threads, preemption at equal weighted loss, and turns that are earned first** | Chosen. |

A *class* is a tenant's jobs of one priority. Its limit is the slots times its weight over the largest weight, or an equal part of the slots that the heaviest leave.
An execution above the limit is preempted when the heaviest classes have lost as much thread time as its own progress times its relative weight. This is the rule of ski rental.
A class with less than one thread saves for a turn, and each turn that ends in a preemption doubles the next.

Nodes whose classes have equal weights keep no state, and schedule as before. Weights are outside `Quotas`, whose layout stored log entries embed.

## What failed

- A heavier class may start beyond the slots at once if lighter ones hold them. At first that opened the same path to the lighter classes in their turns. With that and a first
  turn of 200 ms, short steps took 1.56 times as long on simulated nodes; without it and with 100 ms, 1.31. The two changes were not measured separately.
- A class earned turns at its current allowance, which is a whole thread while no heavier class runs. Beside a tenant that ran every other second, a light step then took
  5.9 of that tenant's 8 s. It now earns at its last limited rate.
- Turns grew fourfold, like the protection of steps. Since a turn is earned first, a step of 10 s with a twentieth of a slot then ended after 699 s instead of 200.
- Prefetching had one budget for each tenant. Steps of a low priority that rarely start would have held all of it, so each class has its own.

## Results

The job's time beside the others, divided by its time alone. The real nodes are those of `bench/sharing.py precedence`, in three runs, before the last two changes to turns.

| case | simulated, 10 ms | simulated, 10 s | real, 10 ms | real, 10 s |
| --- | --- | --- | --- | --- |
| Four tenants of equal weight | 4.7 | 4.4 | 4.0, 4.9, 6.1 | |
| Weight 20 | 1.31 | 1.27 | 1.24, 1.27, 1.67 | 0.84, 0.97, 1.12 |
| Eight jobs of equal priority | 8.6 | 8.9 | | |
| High priority | 1.10 | 1.02 | 0.97, 1.05, 1.26 | 0.74, 0.90, 0.93 |

One of the twelve real runs missed the target. Four cases ran at once on one machine, and the ratios below 1 show that its speed varied by a quarter. The exact share of
weight 20 gives 1.2.

## The resulting design in detail

### Weights and priorities

A tenant with a twentieth of the largest weight may run a twentieth as many steps as the node has slots. If that is less than one, it runs
one step in *turns*, a twentieth of the time. Lower priorities are limited in the same way. Steps above such a limit are preempted once they
have delayed the heavier jobs by as much as their own work is worth. With weights of 20 and 1, a step that has run for 10 s goes after 0.5 s, and
one that has run for an hour after 3 minutes. The first turn lasts 0.1 s, and after each preemption the next lasts twice as long, so every
finite step finishes.

A job's [timeline](../docs/monitoring.md) shows how long it waited for other jobs. Weights and priorities change no result and no price.
