/*
 * A preloaded library that delays fsync and fdatasync. The file that SKYLINE_SYNC_DELAY_FILE names holds the delay in
 * milliseconds, and each delayed call appends one byte to the file that SKYLINE_SYNC_COUNT_FILE names.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long read_delay_ms(void) {
    long delay_ms = 0;
    FILE *file = fopen(getenv("SKYLINE_SYNC_DELAY_FILE"), "re");
    if (file != NULL) {
        if (fscanf(file, "%ld", &delay_ms) != 1) {
            delay_ms = 0;
        }
        fclose(file);
    }
    return delay_ms;
}

static void delay_sync(void) {
    long delay_ms = read_delay_ms();
    if (delay_ms > 0) {
        FILE *file = fopen(getenv("SKYLINE_SYNC_COUNT_FILE"), "ae");
        if (file != NULL) {
            fputc('.', file);
            fclose(file);
        }
        struct timespec remaining = {delay_ms / 1000, delay_ms % 1000 * 1000000};
        while (nanosleep(&remaining, &remaining) != 0 && errno == EINTR) {
        }
    }
}

int fsync(int descriptor) {
    delay_sync();
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    delay_sync();
    return syscall(SYS_fdatasync, descriptor);
}
