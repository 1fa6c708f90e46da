/* The handle ABI of Hashfold, for procedures that use references, thunks, tail calls and awaits.
 *
 * Compile for wasm32-wasi. Strings are UTF-8 with explicit lengths. An invalid argument, such as
 * an unknown handle, a reference that is read or a repeated name, fails the step with a message. */
#ifndef HASHFOLD_H
#define HASHFOLD_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define HASHFOLD_IMPORT(name) __attribute__((import_module("hashfold"), import_name(#name)))

/* Names a blob, a tree or a thunk within this execution. */
typedef uint32_t hashfold_handle;
#define HASHFOLD_NULL 0

enum { HASHFOLD_BLOB, HASHFOLD_TREE, HASHFOLD_THUNK };

enum {
    /* A thunk is evaluated first. The object is readable, and mounted at its path. */
    HASHFOLD_STRICT,
    /* A thunk is evaluated first. The object is a reference, which causes no transfer. */
    HASHFOLD_SHALLOW,
    /* A thunk is passed unevaluated. An object is passed as a reference. */
    HASHFOLD_LAZY,
};

enum { HASHFOLD_RESULT_STDOUT, HASHFOLD_RESULT_DIRECTORY };

typedef struct {
    const char *bytes;
    size_t length;
} hashfold_string;

/* Initializes a hashfold_string from a string literal. */
#define HASHFOLD_STRING(literal) {literal, sizeof(literal) - 1}

typedef struct {
    hashfold_string name;
    hashfold_string value;
} hashfold_variable;

typedef struct {
    hashfold_string name;
    hashfold_handle handle;
} hashfold_entry;

typedef struct {
    hashfold_string path; /* absolute, such as "/in/data" */
    hashfold_handle handle;
    uint32_t access; /* HASHFOLD_STRICT, HASHFOLD_SHALLOW or HASHFOLD_LAZY */
} hashfold_binding;

/* `env` and `bindings` may be in any order. */
typedef struct {
    hashfold_handle procedure; /* a module, or a thunk that yields one */
    const hashfold_string *args;
    size_t arg_count;
    const hashfold_variable *env;
    size_t env_count;
    const hashfold_binding *bindings;
    size_t binding_count;
    hashfold_string salt;
    uint32_t result_mode; /* HASHFOLD_RESULT_STDOUT or HASHFOLD_RESULT_DIRECTORY */
} hashfold_application;

/* The running procedure's own module. */
HASHFOLD_IMPORT(get_procedure) hashfold_handle hashfold_get_procedure(void);

/* The argument that is bound at an absolute path, or HASHFOLD_NULL. */
HASHFOLD_IMPORT(find_argument)
hashfold_handle hashfold_find_argument(const char *path, size_t length);

HASHFOLD_IMPORT(get_argument_count) size_t hashfold_get_argument_count(void);

/* Copies at most `capacity` bytes, and returns the path's full length. Paths are sorted. */
HASHFOLD_IMPORT(get_argument_path)
size_t hashfold_get_argument_path(size_t index, char *buffer, size_t capacity);

/* HASHFOLD_BLOB, HASHFOLD_TREE or HASHFOLD_THUNK. */
HASHFOLD_IMPORT(get_kind) uint32_t hashfold_get_kind(hashfold_handle handle);

/* 0 for a reference and for a thunk, else 1. */
HASHFOLD_IMPORT(is_readable) uint32_t hashfold_is_readable(hashfold_handle handle);

/* The length of a blob, the total of a tree's blobs, or 0 for a thunk. */
HASHFOLD_IMPORT(get_size) uint64_t hashfold_get_size(hashfold_handle handle);

/* The hash of an object, or the computation hash of a thunk. */
HASHFOLD_IMPORT(get_hash) void hashfold_get_hash(hashfold_handle handle, uint8_t result[32]);

/* Fills `buffer` up to the end of a readable blob, and returns the number of bytes. */
HASHFOLD_IMPORT(read_blob)
size_t hashfold_read_blob(hashfold_handle blob, uint64_t offset, void *buffer, size_t capacity);

/* `tree` must be readable in this call and the next two. */
HASHFOLD_IMPORT(get_entry_count) size_t hashfold_get_entry_count(hashfold_handle tree);

/* Copies at most `capacity` bytes, and returns the name's full length. Names are sorted. */
HASHFOLD_IMPORT(get_entry_name)
size_t hashfold_get_entry_name(hashfold_handle tree, size_t index, char *buffer, size_t capacity);

/* A readable entry, or HASHFOLD_NULL. */
HASHFOLD_IMPORT(find_entry)
hashfold_handle hashfold_find_entry(hashfold_handle tree, const char *name, size_t length);

HASHFOLD_IMPORT(create_blob) hashfold_handle hashfold_create_blob(const void *bytes, size_t length);

/* A tree of objects and references, in any order. It is readable if all its entries are. */
HASHFOLD_IMPORT(create_tree)
hashfold_handle hashfold_create_tree(const hashfold_entry *entries, size_t count);

/* The next four calls return thunks. Nothing runs until a thunk is awaited or returned. */
HASHFOLD_IMPORT(create_application)
hashfold_handle hashfold_create_application(const hashfold_application *description);

/* The entry at a path whose components are separated by '/'. `source` may be any handle. */
HASHFOLD_IMPORT(create_path_selection)
hashfold_handle hashfold_create_path_selection(hashfold_handle source, const char *path,
                                               size_t length);

HASHFOLD_IMPORT(create_range_selection)
hashfold_handle hashfold_create_range_selection(hashfold_handle source, uint64_t offset,
                                                uint64_t length);

/* The tree of the entries' values. Entries that are thunks are evaluated in parallel. */
HASHFOLD_IMPORT(create_collection)
hashfold_handle hashfold_create_collection(const hashfold_entry *entries, size_t count);

/* Evaluates the thunks among `handles` in parallel. results[i] is the readable value of handles[i],
 * HASHFOLD_NULL if it failed, or handles[i] itself if that is no thunk. The arrays may overlap. */
HASHFOLD_IMPORT(await_handles)
void hashfold_await_handles(const hashfold_handle *handles, size_t count, hashfold_handle *results);

/* Makes `handle` the result, in place of standard output or /out, if the procedure then exits
 * with status 0. A thunk is a tail call. */
HASHFOLD_IMPORT(set_result) void hashfold_set_result(hashfold_handle handle);

#ifdef __cplusplus
}
#endif

#endif
