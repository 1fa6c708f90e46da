# Prices while a key's claims are unreachable or lost

This covers `price-too-high-with-three-nodes-down`, and the step that is charged again after the three disks with its claims are lost.

## Why no job can know the price

A key's claims are on three nodes. Take two histories: in one the tenant has paid for the key, and in the other it has not. If the
key is a resolved key, a tail call or an awaited thunk, no description lists it, so only those three nodes need differ between the
histories. Without them a job gives the same price in both, and one of the two is wrong. It cannot wait either, since it must end with
any majority.

An exact price would need every paid key on a majority of the nodes, so that each job writes all its keys to most of the cluster.
[The entry on refunds](../refunds.md) has the options that were rejected.

## What happens instead

While the nodes are down, the price is an upper bound and is marked as provisional. The refund makes it exact once they return. If
their disks are lost, the steps that the tenant's last 1,000 jobs needed in order to succeed still count as paid. Any other key of
those disks is charged once more, for an execution that the cluster then repeats.
