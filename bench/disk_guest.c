/*
 * The one program of a Linux guest that writes two disks, and checks them as it goes.
 *
 * Write number N, from 1 on, fills one block with N. Its block follows from N alone, so a host can
 * check an image without the guest's help (see disk_guests.py). A block that was never written is
 * not checked here. Five times a second the guest syncs both disks, and then prints how many writes
 * were acknowledged, how many blocks it has found wrong, and how many calls have failed. After a
 * slow write or sync it prints the milliseconds that this took by its own clock, in braces.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { BLOCK = 4096, WORDS = BLOCK / 8, BLOCKS_A_DISK = 8192, BLOCKS = 2 * BLOCKS_A_DISK };
enum { TICK_US = 10000, WRITES_A_TICK = 2, TICKS_A_LINE = 20, SLOW_MS = 100, COMPRESSED_MODULE = 4 };

static uint64_t latest[BLOCKS], writes;
static uint64_t words[WORDS] __attribute__((aligned(BLOCK)));
static int disks[2], console, wrong, failed;

static unsigned block_of(uint64_t write) { return (write * 0x9E3779B97F4A7C15 >> 40) % BLOCKS; }

static long now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void tell_if_slow(long began_ms) {
  long took_ms = now_ms() - began_ms;
  if (took_ms >= SLOW_MS) dprintf(console, "{%ld}\n", took_ms);
}

static void check(unsigned block) {
  if (!latest[block]) return;
  failed += pread(disks[block / BLOCKS_A_DISK], words, BLOCK, block % BLOCKS_A_DISK * BLOCK) != BLOCK;
  wrong += words[0] != latest[block] || words[WORDS - 1] != latest[block];
}

static void write_next(void) {
  unsigned block = block_of(++writes);
  check(block);
  for (int i = 0; i < WORDS; i++) words[i] = writes;
  long began_ms = now_ms();
  failed += pwrite(disks[block / BLOCKS_A_DISK], words, BLOCK, block % BLOCKS_A_DISK * BLOCK) != BLOCK;
  tell_if_slow(began_ms);
  latest[block] = writes;
}

int main(void) {
  mount("dev", "/dev", "devtmpfs", 0, 0);
  for (char name[] = "/a"; !access(name, R_OK); name[1]++) {
    int module = open(name, O_RDONLY);
    if (syscall(SYS_finit_module, module, "", 0)) syscall(SYS_finit_module, module, "", COMPRESSED_MODULE);
  }
  console = open("/dev/ttyS0", O_WRONLY);
  disks[0] = open("/dev/vda", O_RDWR | O_DIRECT);
  disks[1] = open("/dev/vdb", O_RDWR | O_DIRECT);
  for (long tick = 1;; tick++) {
    for (int i = 0; i < WRITES_A_TICK; i++) write_next();
    if (tick % TICKS_A_LINE == 0) {
      long began_ms = now_ms();
      failed += fdatasync(disks[0]) != 0 || fdatasync(disks[1]) != 0;
      tell_if_slow(began_ms);
      dprintf(console, "<%lu %d %d>\n", writes, wrong, failed);
    }
    usleep(TICK_US);
  }
}
