// Unpacks gzip files on one core with each inflater in turn, checksums included, and prints MB of output for
// each CPU second. ISA-L takes part if Debian's libisal-dev is installed.
// usage: inflate_bench FILE...
#include <dlfcn.h>
#include <libdeflate.h>
#include <zlib.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "base/error.h"
#include "base/usage.h"
#include "input/decoding/decoder.h"

#if __has_include(<isa-l/igzip_lib.h>)
#include <isa-l/igzip_lib.h>
#endif

namespace prefixsort {
namespace {

constexpr int kRounds = 5;
constexpr size_t kStepBytes = 256 << 10;

struct Work {
  Path path;
  std::string packed;
  std::string out;  // room for the largest member
};

uint64_t with_ours(Work& work) {
  FileSource file(File::open(work.path));
  const auto source = join_members(gzip_decoder(file), file.name(), true);
  uint64_t bytes = 0;
  while (const size_t got = source->read(work.out.data(), kStepBytes)) bytes += got;
  return bytes;
}

uint64_t with_zlib(Work& work) {
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(work.packed.data()),
                  .avail_in = static_cast<uInt>(work.packed.size())};
  inflateInit2(&stream, MAX_WBITS + 16);
  uint64_t bytes = 0;
  while (stream.avail_in > 0) {
    stream.next_out = reinterpret_cast<Bytef*>(work.out.data());
    stream.avail_out = kStepBytes;
    const int status = inflate(&stream, Z_NO_FLUSH);
    invariant(status >= 0, "zlib reads the file");
    bytes += kStepBytes - stream.avail_out;
    if (status == Z_STREAM_END) inflateReset(&stream);
  }
  inflateEnd(&stream);
  return bytes;
}

uint64_t with_libdeflate(Work& work) {
  libdeflate_decompressor* const state = libdeflate_alloc_decompressor();
  uint64_t bytes = 0;
  for (size_t at = 0, used = 0, got = 0; at < work.packed.size(); at += used, bytes += got) {
    const auto result = libdeflate_gzip_decompress_ex(state, &work.packed[at], work.packed.size() - at,
                                                      work.out.data(), work.out.size(), &used, &got);
    invariant(result == LIBDEFLATE_SUCCESS, "libdeflate reads the file");
  }
  libdeflate_free_decompressor(state);
  return bytes;
}

#if __has_include(<isa-l/igzip_lib.h>)
uint64_t with_isal(Work& work) {
  static void* const library = ::dlopen("libisal.so.2", RTLD_NOW);
  const auto init = reinterpret_cast<decltype(&isal_inflate_init)>(::dlsym(library, "isal_inflate_init"));
  const auto step = reinterpret_cast<decltype(&isal_inflate)>(::dlsym(library, "isal_inflate"));
  const auto state = std::make_unique<inflate_state>();
  uint64_t bytes = 0;
  for (size_t left = work.packed.size(); left > 0; left = state->avail_in + (state->read_in_length / 8)) {
    init(state.get());
    state->crc_flag = ISAL_GZIP;
    state->next_in = reinterpret_cast<uint8_t*>(&work.packed[work.packed.size() - left]);
    state->avail_in = static_cast<uint32_t>(left);
    while (state->block_state != ISAL_BLOCK_FINISH) {
      state->next_out = reinterpret_cast<uint8_t*>(work.out.data());
      state->avail_out = kStepBytes;
      invariant(step(state.get()) == 0, "ISA-L reads the file");
      bytes += kStepBytes - state->avail_out;
    }
  }
  return bytes;
}
#endif

struct Contender {
  const char* name;
  uint64_t (*unpack)(Work&);
  std::vector<uint64_t> speeds;
};

void measure(const Path& path) {
  const File file = File::open(path);
  Work work{path, file.read_at(0, file.size()), std::string(kStepBytes, '\0')};
  const uint64_t bytes = with_ours(work);
  work.out.resize(std::max(bytes, kStepBytes));
  std::vector<Contender> contenders = {
      {"zlib", with_zlib}, {"libdeflate", with_libdeflate}, {"ours", with_ours}};
#if __has_include(<isa-l/igzip_lib.h>)
  contenders.push_back({"ISA-L", with_isal});
#endif
  for (int round = 0; round < kRounds; ++round) {
    for (Contender& one : contenders) {
      const uint64_t start_ms = process_cpu_ms();
      invariant(one.unpack(work) == bytes, "all give as many bytes");
      one.speeds.push_back(bytes / 1000 / std::max<uint64_t>(1, process_cpu_ms() - start_ms));
    }
  }
  fmt::print("{}:", path.string());
  for (Contender& one : contenders) {
    std::ranges::sort(one.speeds);
    fmt::print("  {} {} ({}-{})", one.name, one.speeds[kRounds / 2], one.speeds.front(), one.speeds.back());
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) prefixsort::measure(argv[i]);
}
