/* An ordinary C command: writes the number of lines of each file under /in to /out/NAME. */
#include <dirent.h>
#include <stdio.h>
#include <stdlib.h>

static FILE *open_file(const char *directory, const char *name, const char *mode) {
    char path[512];
    snprintf(path, sizeof path, "%s/%s", directory, name);
    FILE *file = fopen(path, mode);
    if (!file) {
        perror(path);
        exit(1);
    }
    return file;
}

int main(void) {
    DIR *directory = opendir("/in");
    for (struct dirent *entry; (entry = readdir(directory));) {
        if (entry->d_type != DT_REG) continue;
        FILE *input = open_file("/in", entry->d_name, "r");
        long line_count = 0;
        for (int character; (character = getc(input)) != EOF;) line_count += character == '\n';
        fclose(input);
        FILE *output = open_file("/out", entry->d_name, "w");
        fprintf(output, "%ld", line_count);
        fclose(output);
    }
    return closedir(directory);
}
