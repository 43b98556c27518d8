/* sum_events OUTPUT INPUT...: sums the bytes of the inputs with pread and mmap, and writes the sums as ROOT would. */
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
    unsigned long read_sum = 0, mapped_sum = 0;
    for (int index = 2; index < argument_count; index++) {
        struct stat status;
        unsigned char buffer[50000];
        int descriptor = open(arguments[index], O_RDONLY);
        assert(descriptor >= 0 && flock(descriptor, LOCK_SH) == 0 && fstat(descriptor, &status) == 0);
        unsigned char *mapping = mmap(NULL, status.st_size, PROT_READ, MAP_SHARED, descriptor, 0);
        assert(mapping != MAP_FAILED);
        for (off_t offset = 0, length; offset < status.st_size; offset += length) {
            assert((length = pread(descriptor, buffer, sizeof buffer, offset)) > 0);
            for (off_t position = 0; position < length; position++) {
                read_sum = 31 * read_sum + buffer[position];
                mapped_sum = 31 * mapped_sum + mapping[offset + position];
            }
        }
    }
    char temporary_path[4096];
    snprintf(temporary_path, sizeof temporary_path, "%s.part", arguments[1]);
    FILE *output = fopen(temporary_path, "w");
    assert(output && fprintf(output, "open %lu %lu\n", read_sum, mapped_sum) > 0);
    assert(fseek(output, 0, SEEK_SET) == 0 && fputs("done", output) >= 0 && fclose(output) == 0);
    return rename(temporary_path, arguments[1]) != 0;
}
