"""What a lazy array records.

- `nodes` holds the expression types, `views` the indexing, and `calls` users' own procedures;
- `storage` describes stored chunks, and `blocks` the partitions that steps work on;
- `rechunking` inserts the copies that change an expression's blocks.
"""
