#include "http/streamed_body.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <future>
#include <utility>

#include "base/error.h"
#include "base/workers.h"

namespace prefixsort {
namespace {

constexpr size_t kHeldBackBytes = 1 << 20;
constexpr const char* kName = "the request's body";

// Unlike a pipe, a socket can be written without SIGPIPE once its reader has gone.
std::pair<File, File> open_socket_pair() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    fail(Fault::kUnreachable, "cannot take {} now: {}", kName, describe_errno(errno));
  return {File(ends[0], kName), File(ends[1], kName)};
}

// False if some of the bytes were not taken.
bool send_all(const File& socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(socket.descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) return false;
    bytes.remove_prefix(static_cast<size_t>(std::max<ssize_t>(sent, 0)));
  }
  return true;
}

}  // namespace

InputPieces open_text(std::string_view text, const char* name) {
  auto file = std::make_shared<File>(::memfd_create("text", MFD_CLOEXEC), name);
  if (!file->is_open()) fail(Fault::kUnreachable, "cannot hold {}: {}", name, describe_errno(errno));
  file->write_at(0, text);
  return [file]() -> std::optional<InputPiece> {
    if (!file->is_open()) return std::nullopt;
    return InputPiece{std::exchange(*file, {})};
  };
}

void stream_body(HttpConnection& connection, uint64_t max_bytes,
                 const std::function<void(InputPieces, uint64_t)>& consume) {
  std::atomic<bool> is_whole = false;
  File read_end;
  std::packaged_task<void(uint64_t)> consumer([&](uint64_t size) {
    File own_end = std::move(read_end);  // closed however this ends, so that no send waits for it
    consume(
        [&]() -> std::optional<InputPiece> {
          if (own_end.is_open()) return InputPiece{std::exchange(own_end, {})};
          if (!is_whole) fail(Fault::kBadInput, "{} broke off or was refused", kName);
          return std::nullopt;
        },
        size);
  });
  std::future<void> consumed = consumer.get_future();
  Workers thread(1, kJobNiceness);
  File write_end;  // closed before `thread` is joined
  std::tie(read_end, write_end) = open_socket_pair();

  std::string held;
  bool started = false;
  bool all_sent = true;
  const auto start = [&] {
    started = true;
    thread.post([&, size = connection.stated_body_bytes().value_or(held.size())] { consumer(size); });
    all_sent = send_all(write_end, std::exchange(held, {}));
  };
  connection.read_body(max_bytes, [&](std::string_view piece) {
    if (started) {
      all_sent = all_sent && send_all(write_end, piece);
    } else if (held.append(piece).size() > kHeldBackBytes) {
      start();
    }
  });
  if (!started) start();
  is_whole = all_sent;
  write_end = {};
  consumed.get();
}

}  // namespace prefixsort
