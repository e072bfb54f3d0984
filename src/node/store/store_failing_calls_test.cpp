// Fails each of the store's file system calls once, in turn. The functions at the end stand in for libc's
// throughout this program, and pass every call on unless a test has armed its thread.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <gtest/gtest.h>

#include <cstdarg>

#include "node/store/test_store.h"

namespace prefixsort {
namespace {

thread_local int calls_until_failure = 0;
thread_local int failure = 0;
thread_local std::function<bool(const Path&)> may_sync;

template <typename Result, typename... Args>
Result call_or_fail(const char* name, Result failed, Args... args) {
  if (std::exchange(calls_until_failure, std::max(0, calls_until_failure - 1)) != 1)
    return reinterpret_cast<Result (*)(Args...)>(::dlsym(RTLD_NEXT, name))(args...);
  errno = failure;
  return failed;
}

// As the leader and the operator would, it tries once more.
void retry(const std::function<void()>& step) {
  try {
    step();
  } catch (const std::exception&) {
    step();
  }
}

void sort_and_sync(const VersionedStore& store, uint64_t id) {
  const Draft run(store->draft_path());
  KeyFileWriter writer(File::create(run.path()), {});
  writer.add({"key"});
  writer.finish();
  const pb::FileName source = file_name(9, pb::KIND_SOURCE, id);
  store->add_source(source, {}, {run.path()});
  store->sync_source(source);
}

void run_nights(VersionedStore& store, uint64_t& last_source) {
  const auto name_of = VersionedStore::name_of;
  const std::vector<std::function<void()>> steps = {
      [&] { sort_and_sync(store, ++last_source); },
      [&] { store.add_whole(1); },
      [&] { store.add_delta(2); },
      [&] { store.add_delta(3); },
      [&] { store.remove(name_of(1)); },
      [&] { store->check(name_of(3)); },
      [&] { store.restart(); },
      [&] { store->check(file_name(9, pb::KIND_SOURCE, last_source)); },
      [&] { store.flatten(2); },
      [&] { store.remove(name_of(2)); },
      [&] { store.add_whole(2); },
      [&] { store.remove(name_of(2)); },
  };
  for (const auto& step : steps) {
    retry(step);
    // Runs that could not be made durable are no copy, and are given up.
    for (const pb::FileName& name : store.listed(pb::KIND_DAMAGED)) {
      const pb::FileInfo info = store->info(name);
      ASSERT_TRUE(info.has_source() && !info.source().durable());
    }
  }
}

class FailingCallsTest : public testing::TestWithParam<int> {};

TEST_P(FailingCallsTest, NoCopyIsLostOrSetAside) {
  failure = GetParam();
  int call = 1;
  for (bool has_failed = true; has_failed; ++call) {
    SCOPED_TRACE(fmt::format("call {}", call));
    VersionedStore store;
    uint64_t last_source = 0;
    calls_until_failure = call;
    run_nights(store, last_source);
    has_failed = std::exchange(calls_until_failure, 0) == 0;
    ASSERT_TRUE(store.reads_right(3));
    store.restart();
    ASSERT_TRUE(store.reads_right(3));
    store->check(file_name(9, pb::KIND_SOURCE, last_source));
    for (const std::string& file : store.on_disk())
      ASSERT_EQ(file.find("damaged"), std::string::npos) << file;
  }
  EXPECT_GT(call, 200);
}

INSTANTIATE_TEST_SUITE_P(Errors, FailingCallsTest, testing::Values(EMFILE, ENOMEM, EIO, ENOSPC, ENOENT));

class SyncTest : public testing::Test {
 protected:
  SyncTest() {
    store_.add_whole(1);
    store_.add_whole(2);
    failure = EIO;
  }
  ~SyncTest() override { may_sync = nullptr; }

  VersionedStore store_;
  const Path first_ = weakly_canonical(store_->path_of(VersionedStore::name_of(1)));
};

TEST_F(SyncTest, AFileThatCannotBeSyncedAtTheStartIsSetAsideAndTheOthersCount) {
  may_sync = [&](const Path& path) { return path != first_; };
  store_.restart();
  EXPECT_EQ(store_.listed(pb::KIND_DAMAGED).size(), 1U);
  EXPECT_TRUE(store_.reads_right(2));
}

TEST_F(SyncTest, SettingAFileAsideOutlastsAPowerCut) {
  File::open_for_writing(first_).write_at(10, "rot");
  bool is_synced = false;
  may_sync = [&](const Path& path) {
    is_synced |= path == first_.parent_path() && !exists(first_);
    return true;
  };
  EXPECT_THROW(store_->check(VersionedStore::name_of(1)), Error);
  EXPECT_TRUE(is_synced);
}

}  // namespace
}  // namespace prefixsort

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name,cert-dcl50-cpp)
using prefixsort::call_or_fail;
extern "C" {
int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  return call_or_fail("open", -1, path, flags, mode);
}
ssize_t pread(int file, void* out, size_t size, off_t at) {
  return call_or_fail("pread", ssize_t{-1}, file, out, size, at);
}
ssize_t pwrite(int file, const void* bytes, size_t size, off_t at) {
  return call_or_fail("pwrite", ssize_t{-1}, file, bytes, size, at);
}
// No test here cuts the power, and thousands of real syncs would take minutes.
int fsync(int file) {
  using namespace prefixsort;
  if (may_sync && !may_sync(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file))))
    calls_until_failure = 1;
  return call_or_fail("fcntl", -1, file, F_GETFD) < 0 ? -1 : 0;
}
int fstat(int file, struct stat* out) { return call_or_fail("fstat", -1, file, out); }
int stat(const char* path, struct stat* out) { return call_or_fail("stat", -1, path, out); }
int mkdir(const char* path, mode_t mode) { return call_or_fail("mkdir", -1, path, mode); }
int rename(const char* from, const char* to) { return call_or_fail("rename", -1, from, to); }
int remove(const char* path) { return call_or_fail("remove", -1, path); }
int unlinkat(int folder, const char* path, int flags) {
  return call_or_fail("unlinkat", -1, folder, path, flags);
}
DIR* fdopendir(int folder) { return call_or_fail("fdopendir", static_cast<DIR*>(nullptr), folder); }
dirent* readdir(DIR* folder) { return call_or_fail("readdir", static_cast<dirent*>(nullptr), folder); }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name,cert-dcl50-cpp)
