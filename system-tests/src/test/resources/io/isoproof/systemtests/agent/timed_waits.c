/* Exits with 0 if each wait for a wall-clock deadline ends, and each clock function agrees. */
#define _GNU_SOURCE
#include <errno.h>
#include <linux/futex.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <threads.h>
#include <unistd.h>

#define REQUIRE(condition) (puts(#condition), fflush(stdout), (condition) ? (void)0 : exit(1))

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;

static void *hold_lock(void *argument) {
  pthread_rwlock_wrlock(&lock);
  sem_post(argument);
  pause();
  return NULL;
}

int main(void) {
  alarm(60);
  struct timespec now, other;
  clock_gettime(CLOCK_REALTIME, &now);
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &other);
  REQUIRE(now.tv_sec - other.tv_sec > 3000);
  REQUIRE(timespec_get(&other, TIME_UTC) == TIME_UTC && other.tv_sec >= now.tv_sec);
  struct timeval *volatile no_time = NULL;
  REQUIRE(gettimeofday(no_time, &(struct timezone){0}) == 0);

  sem_t semaphore;
  sem_init(&semaphore, 0, 0);
  pthread_t thread;
  pthread_create(&thread, NULL, hold_lock, &semaphore);
  sem_wait(&semaphore);
  REQUIRE(sem_clockwait(&semaphore, CLOCK_REALTIME, &now) < 0 && errno == ETIMEDOUT);
  REQUIRE(pthread_rwlock_timedrdlock(&lock, &now) == ETIMEDOUT);
  REQUIRE(pthread_rwlock_clockwrlock(&lock, CLOCK_REALTIME, &now) == ETIMEDOUT);
  REQUIRE(pthread_timedjoin_np(thread, NULL, &now) == ETIMEDOUT);

  cnd_t condition;
  mtx_t mutex;
  cnd_init(&condition);
  mtx_init(&mutex, mtx_plain);
  mtx_lock(&mutex);
  REQUIRE(cnd_timedwait(&condition, &mutex, &now) == thrd_timedout);

  struct itimerspec timer = {.it_value = now};
  int descriptor = timerfd_create(CLOCK_REALTIME, 0);
  REQUIRE(timerfd_settime(descriptor, TFD_TIMER_ABSTIME, &timer, NULL) == 0);
  REQUIRE(read(descriptor, &(long long){0}, 8) == 8);
  timer_t id;
  timer_create(CLOCK_REALTIME, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &id);
  REQUIRE(timer_settime(id, TIMER_ABSTIME, &timer, NULL) == 0);
  REQUIRE(timer_gettime(id, &timer) == 0 && timer.it_value.tv_sec == 0);
#ifdef __x86_64__
  int operation = FUTEX_WAIT_BITSET_PRIVATE | FUTEX_CLOCK_REALTIME;
  REQUIRE(syscall(SYS_futex, &(int){0}, operation, 0, &now, NULL, -1) < 0 && errno == ETIMEDOUT);
#endif
  return 0;
}
