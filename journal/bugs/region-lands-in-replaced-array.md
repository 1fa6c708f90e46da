# A region was committed to an array with another encoding

A region write encoded its chunks, another writer replaced the store with `scale_factor=0.5`, and the region then read as `[0.5, 1]`
instead of `[1, 2]`. The commit compared only shapes and shared chunks. It now also compares the metadata that decodes each written
array, and the write is repeated under the lock if that has changed.
