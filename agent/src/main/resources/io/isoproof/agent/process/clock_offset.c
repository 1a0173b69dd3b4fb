/*
 * An LD_PRELOAD library that adds an offset to a process's wall clock. It reads the offset, in
 * seconds, from the same file as libfaketime. Unlike libfaketime it never allocates while it reads
 * a clock, so allocators that read one during their own initialization do not deadlock
 * (journal/clock-offsets.md).
 *
 * Build: cc -O2 -shared -fPIC -o libclockoffset.so clock_offset.c -ldl
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <mqueue.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <threads.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND INT64_C(1000000000)
#define REFRESH_INTERVAL_NANOS (NANOS_PER_SECOND / 20)

/* A deadline does not name its clock, but a monotonic one never reaches 30 years. */
#define MIN_WALL_CLOCK_SECONDS 946684800

static int (*real_clock_gettime)(clockid_t, struct timespec *);
static char offset_path[PATH_MAX];
static _Atomic int64_t offset_nanos;
static _Atomic int64_t next_refresh_nanos;
static _Atomic int is_offset_file_mapped;

__attribute__((constructor)) static void initialize_library(void) {
  const char *path = getenv("FAKETIME_TIMESTAMP_FILE");
  /* Copied, because PostgreSQL overwrites its environment with the process title. */
  strncpy(offset_path, path ? path : "", sizeof offset_path - 1);
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  next_refresh_nanos = 0;
}

static int read_real_clock(clockid_t clock_id, struct timespec *result) {
  return real_clock_gettime ? real_clock_gettime(clock_id, result)
                            : (int)syscall(SYS_clock_gettime, clock_id, result);
}

/* Converts text such as "-90.500" to nanoseconds. */
static int64_t parse_offset(const char *text) {
  int64_t nanos = 0;
  int64_t fraction_unit = 0;
  for (const char *cursor = text; *cursor; cursor++) {
    int digit = *cursor - '0';
    if (*cursor == '.') {
      fraction_unit = NANOS_PER_SECOND;
    } else if (digit >= 0 && digit <= 9 && fraction_unit == 0) {
      nanos = nanos * 10 + digit * NANOS_PER_SECOND;
    } else if (digit >= 0 && digit <= 9 && fraction_unit > 1) {
      fraction_unit /= 10;
      nanos += digit * fraction_unit;
    }
  }
  return text[0] == '-' ? -nanos : nanos;
}

/* Uses raw system calls, which are not thread cancellation points. */
static void reload_offset(void) {
  int saved_errno = errno;
  long descriptor = syscall(SYS_openat, AT_FDCWD, offset_path, O_RDONLY | O_CLOEXEC);
  if (descriptor >= 0) {
    char text[32] = {0};
    if (syscall(SYS_read, descriptor, text, sizeof text - 1) > 0) {
      offset_nanos = parse_offset(text);
    }
    /* The agent finds this mapping in /proc/PID/maps, as evidence that the library is in use. */
    if (!is_offset_file_mapped) {
      is_offset_file_mapped = 1;
      syscall(SYS_mmap, NULL, 1L, (long)PROT_NONE, (long)MAP_PRIVATE, descriptor, 0L);
    }
    syscall(SYS_close, descriptor);
  }
  errno = saved_errno;
}

static int64_t get_offset_nanos(void) {
  struct timespec now;
  read_real_clock(CLOCK_MONOTONIC_COARSE, &now);
  int64_t now_nanos = now.tv_sec * NANOS_PER_SECOND + now.tv_nsec;
  if (now_nanos >= next_refresh_nanos) {
    next_refresh_nanos = now_nanos + REFRESH_INTERVAL_NANOS;
    reload_offset();
  }
  return offset_nanos;
}

static struct timespec add_nanos(struct timespec value, int64_t nanos) {
  int64_t fraction = value.tv_nsec + nanos % NANOS_PER_SECOND + NANOS_PER_SECOND;
  int64_t seconds = nanos / NANOS_PER_SECOND + fraction / NANOS_PER_SECOND - 1;
  struct timespec sum = {.tv_nsec = fraction % NANOS_PER_SECOND};
  return __builtin_add_overflow(value.tv_sec, seconds, &sum.tv_sec) ? value : sum;
}

int clock_gettime(clockid_t clock_id, struct timespec *result) {
  int status = read_real_clock(clock_id, result);
  if (status == 0 &&
      (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE || clock_id == CLOCK_TAI)) {
    *result = add_nanos(*result, get_offset_nanos());
  }
  return status;
}

int gettimeofday(struct timeval *result, void *time_zone) {
  /* The header declares `result` non-null, so the compiler would remove a plain test. */
  struct timeval *volatile optional_result = result;
  if (optional_result) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(result, &now);
  }
  return time_zone ? (int)syscall(SYS_gettimeofday, NULL, time_zone) : 0;
}

int timespec_get(struct timespec *result, int base) {
  return base == TIME_UTC && clock_gettime(CLOCK_REALTIME, result) == 0 ? base : 0;
}

time_t time(time_t *result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  if (result) {
    *result = now.tv_sec;
  }
  return now.tv_sec;
}

/*
 * The kernel compares deadlines with the real clock, so the offset is taken out of them. Returns
 * `buffer`, or `deadline` if that is null or not on the wall clock.
 */
static const struct timespec *convert_deadline(const struct timespec *volatile deadline,
                                               struct timespec *buffer) {
  if (!deadline || deadline->tv_sec < MIN_WALL_CLOCK_SECONDS) {
    return deadline;
  }
  *buffer = add_nanos(*deadline, -get_offset_nanos());
  return buffer;
}

static const struct itimerspec *convert_timer(const struct itimerspec *volatile timer,
                                              struct itimerspec *buffer) {
  if (!timer) {
    return NULL;
  }
  buffer->it_interval = timer->it_interval;
  buffer->it_value = *convert_deadline(&timer->it_value, &buffer->it_value);
  return buffer;
}

/* Without a version, dlsym may return the oldest condition variables or timers of glibc. */
static void *find_real_function(const char *name) {
  void *function = dlvsym(RTLD_NEXT, name, "GLIBC_2.3.2");
  function = function ? function : dlvsym(RTLD_NEXT, name, "GLIBC_2.3.3");
  return function ? function : dlsym(RTLD_NEXT, name);
}

/* Defines `name` to call the real function with `arguments`. */
#define WRAP_FUNCTION(type, name, parameters, arguments) \
  type name parameters {                                 \
    static type(*_Atomic real_function) parameters;      \
    if (!real_function) {                                \
      real_function = find_real_function(#name);         \
    }                                                    \
    return real_function arguments;                      \
  }

#define DEADLINE const struct timespec *deadline
#define CONVERTED_DEADLINE convert_deadline(deadline, &(struct timespec){0})
#define CONVERTED_TIMER convert_timer(timer, &(struct itimerspec){0})

/* Wraps a wait for one object, and one that also names its clock. */
#define WRAP_TIMED_WAIT(name, type) \
  WRAP_FUNCTION(int, name, (type object, DEADLINE), (object, CONVERTED_DEADLINE))
#define WRAP_CLOCK_WAIT(name, type)                                    \
  WRAP_FUNCTION(int, name, (type object, clockid_t clock_id, DEADLINE), \
                (object, clock_id, CONVERTED_DEADLINE))

WRAP_TIMED_WAIT(pthread_mutex_timedlock, pthread_mutex_t *)
WRAP_TIMED_WAIT(pthread_rwlock_timedrdlock, pthread_rwlock_t *)
WRAP_TIMED_WAIT(pthread_rwlock_timedwrlock, pthread_rwlock_t *)
WRAP_TIMED_WAIT(sem_timedwait, sem_t *)
WRAP_TIMED_WAIT(mtx_timedlock, mtx_t *)
WRAP_CLOCK_WAIT(pthread_mutex_clocklock, pthread_mutex_t *)
WRAP_CLOCK_WAIT(pthread_rwlock_clockrdlock, pthread_rwlock_t *)
WRAP_CLOCK_WAIT(pthread_rwlock_clockwrlock, pthread_rwlock_t *)
WRAP_CLOCK_WAIT(sem_clockwait, sem_t *)
WRAP_FUNCTION(int, pthread_cond_timedwait,
              (pthread_cond_t *condition, pthread_mutex_t *mutex, DEADLINE),
              (condition, mutex, CONVERTED_DEADLINE))
WRAP_FUNCTION(int, pthread_cond_clockwait,
              (pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock_id, DEADLINE),
              (condition, mutex, clock_id, CONVERTED_DEADLINE))
WRAP_FUNCTION(int, cnd_timedwait, (cnd_t *condition, mtx_t *mutex, DEADLINE),
              (condition, mutex, CONVERTED_DEADLINE))
WRAP_FUNCTION(int, pthread_timedjoin_np, (pthread_t thread, void **result, DEADLINE),
              (thread, result, CONVERTED_DEADLINE))
WRAP_FUNCTION(int, pthread_clockjoin_np,
              (pthread_t thread, void **result, clockid_t clock_id, DEADLINE),
              (thread, result, clock_id, CONVERTED_DEADLINE))
WRAP_FUNCTION(int, mq_timedsend,
              (mqd_t queue, const char *message, size_t length, unsigned priority, DEADLINE),
              (queue, message, length, priority, CONVERTED_DEADLINE))
WRAP_FUNCTION(ssize_t, mq_timedreceive,
              (mqd_t queue, char *message, size_t length, unsigned *priority, DEADLINE),
              (queue, message, length, priority, CONVERTED_DEADLINE))
WRAP_FUNCTION(int, clock_nanosleep,
              (clockid_t clock_id, int flags, DEADLINE, struct timespec *remaining),
              (clock_id, flags, flags & TIMER_ABSTIME ? CONVERTED_DEADLINE : deadline, remaining))
WRAP_FUNCTION(int, timer_settime,
              (timer_t id, int flags, const struct itimerspec *timer, struct itimerspec *previous),
              (id, flags, flags & TIMER_ABSTIME ? CONVERTED_TIMER : timer, previous))
WRAP_FUNCTION(int, timerfd_settime,
              (int id, int flags, const struct itimerspec *timer, struct itimerspec *previous),
              (id, flags, flags & TFD_TIMER_ABSTIME ? CONVERTED_TIMER : timer, previous))

#ifdef __x86_64__
/*
 * C++'s futures pass their deadline to futex through this function. It enters the kernel itself,
 * because allocators call it before dlsym can work.
 */
long syscall(long number, ...) {
  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; index++) {
    arguments[index] = va_arg(list, long);
  }
  va_end(list);
  struct timespec buffer;
  if (number == SYS_futex &&
      ((int)arguments[1] & ~FUTEX_PRIVATE_FLAG) == (FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME)) {
    arguments[3] = (long)convert_deadline((const struct timespec *)arguments[3], &buffer);
  }
  long result = number;
  register long r10 __asm__("r10") = arguments[3], r8 __asm__("r8") = arguments[4],
                    r9 __asm__("r9") = arguments[5];
  __asm__ volatile("syscall"
                   : "+a"(result)
                   : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(r10), "r"(r8), "r"(r9)
                   : "rcx", "r11", "memory");
  if (result < 0 && result >= -4095) {
    errno = (int)-result;
    return -1;
  }
  return result;
}
#endif
