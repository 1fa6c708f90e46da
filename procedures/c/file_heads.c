/* The handle ABI in C: returns the first bytes of every argument, and transfers nothing else.
 *
 * Each argument is a reference to a blob, bound at /in/KEY. The result is a tree with the entries
 * KEY. An entry is the result of the procedure /procedure on the head, if that path is bound. */
#include <hashfold.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static const char INPUT_PREFIX[] = "/in/";
static const char PROCEDURE_PATH[] = "/procedure";

static hashfold_handle apply_procedure(hashfold_handle procedure, const char *argument,
                                       hashfold_handle input) {
    hashfold_string args[] = {{argument, strlen(argument)}};
    hashfold_binding bindings[] = {{HASHFOLD_STRING("/in/0"), input, HASHFOLD_STRICT}};
    hashfold_application application = {
        .procedure = procedure,
        .args = args,
        .arg_count = 1,
        .bindings = bindings,
        .binding_count = 1,
    };
    return hashfold_create_application(&application);
}

int main(int argc, char **argv) {
    hashfold_handle procedure = hashfold_find_argument(PROCEDURE_PATH, strlen(PROCEDURE_PATH));
    if (argc != (procedure ? 3 : 2)) {
        fputs("usage: HEAD_BYTES [ARGUMENT_OF_PROCEDURE]\n", stderr);
        return 1;
    }
    uint64_t head_bytes = strtoull(argv[1], NULL, 10);
    size_t argument_count = hashfold_get_argument_count(), entry_count = 0;
    hashfold_entry *entries = calloc(argument_count, sizeof *entries);
    for (size_t index = 0; index < argument_count; index++) {
        size_t length = hashfold_get_argument_path(index, NULL, 0);
        char *path = calloc(length + 1, 1);
        hashfold_get_argument_path(index, path, length);
        if (strncmp(path, INPUT_PREFIX, strlen(INPUT_PREFIX)) != 0) continue;
        hashfold_handle blob = hashfold_find_argument(path, length);
        uint64_t size = hashfold_get_size(blob);
        hashfold_handle head =
            hashfold_create_range_selection(blob, 0, size < head_bytes ? size : head_bytes);
        const char *key = path + strlen(INPUT_PREFIX);
        entries[entry_count++] = (hashfold_entry){
            {key, strlen(key)}, procedure ? apply_procedure(procedure, argv[2], head) : head};
    }
    hashfold_set_result(hashfold_create_collection(entries, entry_count));
    return 0;
}
