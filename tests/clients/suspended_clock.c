// A preloaded clock_gettime whose CLOCK_MONOTONIC lacks the nanoseconds in the file SUSPENDED_NS_PATH,
// as it lacks the time of a suspend. If STOPS_BOOT_TIME is set, CLOCK_BOOTTIME lacks them too, as after
// a pause of a virtual machine.

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *suspended_ns;
static int stops_boot_time;

__attribute__((constructor)) static void map_file(void) {
    suspended_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SUSPENDED_NS_PATH"), O_RDONLY), 0);
    stops_boot_time = getenv("STOPS_BOOT_TIME") != NULL;
}

int clock_gettime(clockid_t clock, struct timespec *result) {
    int is_stopped = clock == CLOCK_MONOTONIC || (clock == CLOCK_BOOTTIME && stops_boot_time);
    if (!is_stopped || !suspended_ns) {
        return syscall(SYS_clock_gettime, clock, result);
    }
    int64_t offset_ns;
    do {
        offset_ns = *suspended_ns;
        syscall(SYS_clock_gettime, clock, result);
    } while (offset_ns != *suspended_ns);
    int64_t time_ns = result->tv_sec * 1000000000LL + result->tv_nsec - offset_ns;
    *result = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
    return 0;
}
