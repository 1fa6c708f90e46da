# A chunk that another program fills with the fill value counts as lost

zarr-python deletes a chunk that holds only the fill value. The array's manifest still lists it, so `open_dataset` refuses the store until the manifests are deleted.
The store's files and times equal those after a loss of that chunk, so a reader must refuse both or accept both. Accepting both would read lost data as missing values.

| option | verdict |
| --- | --- |
| Give arrays of numbers a fill value that no program writes, [as strings have](../bugs/empty-strings-make-store-unreadable.md) | Other readers would take unwritten elements for that number. In format 2, it is also the marker of missing data. |
| Use a NaN with another payload | zarr-python takes all NaNs for equal. |
| Store `write_empty_chunks` in the array | It is a setting of each writer, and no part of the metadata. |
