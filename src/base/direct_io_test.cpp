#include "base/direct_io.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <random>

#include "base/error.h"
#include "base/test_folder.h"

namespace prefixsort {
namespace {

class DirectIo : public testing::Test {
 protected:
  ~DirectIo() override { disk_pace::forget(); }

  std::string random_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }
  static void make_slow() {
    while (!disk_pace::is_slow()) disk_pace::note(0, 100'000);
  }

  std::mt19937_64 random_{1};
  TestFolder folder_;
};

TEST_F(DirectIo, WritesAnySizeInAnyStepsOnAnyFileSystem) {
  constexpr size_t kBuffer = DirectWriter::kBufferBytes;
  for (const Path& folder : {folder_.path(), Path("/dev/shm")}) {
    for (const size_t size : {size_t{0}, size_t{4095}, kBuffer, kBuffer + 1, (3 * kBuffer) + 4097}) {
      const std::string bytes = random_bytes(size);
      const File file = File::temporary(folder);
      DirectWriter writer(file);
      for (size_t at = 0, step = 0; at < size; at += step)
        writer.append(std::string_view(bytes).substr(at, step = random_() % (2 * kBuffer)));
      writer.finish();
      EXPECT_TRUE(file.read_at(0, file.size()) == bytes) << size;
    }
  }
}

TEST_F(DirectIo, ADiskReaderGivesAnyBytesInAnyOrder) {
  for (const Path& folder : {folder_.path(), Path("/dev/shm")}) {
    for (const size_t size : {size_t{70'000}, DiskReader::kLeastDirectBytes + 4097}) {
      const std::string bytes = random_bytes(size);
      const File file = File::temporary(folder);
      file.write_at(0, bytes);
      DiskReader reader(file);
      for (size_t reads = 0, at = 0; reads < 300; ++reads) {
        if (at == size || random_() % 4 == 0) at = random_() % size;
        std::string read(std::min<size_t>(size - at, random_() % (2 << random_() % 21)), '\0');
        reader.read_at(at, read.data(), read.size());
        ASSERT_TRUE(read == bytes.substr(at, read.size())) << at;
        at += read.size();
      }
      std::string beyond(2, '\0');
      EXPECT_THROW(reader.read_at(size - 1, beyond.data(), beyond.size()), Error);
    }
  }
}

TEST_F(DirectIo, AWriterGoesOnThroughTheCacheOnceTheDiskIsSlow) {
  const std::string bytes = random_bytes((2 * DirectWriter::kBufferBytes) + 5);
  const File file = File::temporary(folder_.path());
  DirectWriter writer(file);
  writer.append(bytes);
  make_slow();
  writer.append(bytes);
  EXPECT_FALSE(writer.is_direct());
  writer.finish();
  EXPECT_TRUE(file.read_at(0, file.size()) == bytes + bytes);
}

TEST_F(DirectIo, AFailedWriteIsReported) {
  const File full(::open("/dev/full", O_WRONLY | O_CLOEXEC), "full");
  DirectWriter writer(full);
  writer.append(random_bytes(DirectWriter::kBufferBytes));
  EXPECT_THROW(writer.finish(), Error);
}

TEST_F(DirectIo, AWindowGivesTheFilesBytesOrNone) {
  const std::string bytes = random_bytes(1'000'001);
  const File file = File::temporary(folder_.path());
  file.write_at(0, bytes);
  const File direct = DirectWindow::reopen(file);
  DirectWindow window(file, direct, 7, bytes.size());
  for (size_t at = 7, size = 0; at < bytes.size(); at += size) {
    size = std::min(1 + (random_() % 50'000), bytes.size() - at);
    const auto view = window.view(at, size);
    EXPECT_TRUE(view ? *view == bytes.substr(at, size) : !direct.is_open() || disk_pace::is_slow()) << at;
  }
  EXPECT_FALSE(window.view(bytes.size() - 1, 2));
  const File closed;
  EXPECT_FALSE(DirectWindow(file, closed, 0, 100).view(0, 100));
}

TEST_F(DirectIo, ADiskIsSlowOnlyIfItKeepsBeingSo) {
  disk_pace::note(0, 60'000'000);
  for (int i = 0; i < 10'000; ++i) disk_pace::note(1 << 20, 1'500);
  EXPECT_FALSE(disk_pace::is_slow());
  for (int i = 0; i < 200; ++i) disk_pace::note(1 << 20, 8'000);
  EXPECT_TRUE(disk_pace::is_slow());
}

}  // namespace
}  // namespace prefixsort
