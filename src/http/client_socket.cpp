#include "http/client_socket.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <utility>

#include "base/clock.h"
#include "base/error.h"
#include "http/http_error.h"

namespace prefixsort {

TlsContext load_tls_context(const ClusterFile& cluster) {
  if (!cluster.tls) return nullptr;
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_read_ahead(context.get(), 1);  // or a record's header is a system call of its own
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  ERR_clear_error();
  if (SSL_CTX_use_certificate_chain_file(context.get(), cluster.certificate_file().c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), cluster.key_file().c_str(), SSL_FILETYPE_PEM) != 1) {
    const auto code = ERR_get_error();
    const char* reason = ERR_reason_error_string(code);
    fail(Fault::kFailed, "cannot serve HTTPS with {} and {}: {}", cluster.certificate_file().string(),
         cluster.key_file().string(), reason != nullptr ? reason : describe_errno(ERR_GET_REASON(code)));
  }
  return context;
}

// Each call to the kernel waits for a second at most. Returns 0 if the client has gone or is too late.
size_t ClientSocket::repeat(const auto& call) {
  constexpr int64_t kLookEveryMs = 900;
  for (int last_unsent_bytes = 0;;) {
    const ssize_t moved = call();
    if (moved == 0 || (moved < 0 && errno != EAGAIN && errno != EINTR)) return 0;
    if (may_go_on_ != nullptr && steady_ms() - renewed_ms_ > kLookEveryMs) {
      // The kernel takes more only when a third of its buffer is free, which may be over a megabyte.
      int unsent_bytes = 0;
      ::ioctl(descriptor_, SIOCOUTQ, &unsent_bytes);
      const bool has_moved = std::exchange(last_unsent_bytes, unsent_bytes) != unsent_bytes || moved > 0;
      if (has_moved && (!*may_go_on_ || (*may_go_on_)())) renewed_ms_ = steady_ms();
    }
    if (steady_ms() - renewed_ms_ > limit_ms_) return 0;
    if (moved > 0) return static_cast<size_t>(moved);
  }
}

size_t ClientSocket::receive_some(char* room, size_t bytes) {
  return repeat([&] { return ::recv(descriptor_, room, bytes, 0); });
}

size_t ClientSocket::send_some(const char* text, size_t bytes) {
  return repeat([&] { return ::send(descriptor_, text, bytes, MSG_NOSIGNAL); });
}

// OpenSSL's own socket would let a client that sends a byte a second pass any limit.
BIO* ClientSocket::new_bio() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "client");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* room, size_t bytes, size_t* moved) {
      *moved = static_cast<ClientSocket*>(BIO_get_data(bio))->receive_some(room, bytes);
      // A failure for good would keep the last alert from a client that is only idle.
      *moved > 0 ? BIO_clear_retry_flags(bio) : BIO_set_retry_read(bio);
      return *moved > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* text, size_t bytes, size_t* moved) {
      *moved = static_cast<ClientSocket*>(BIO_get_data(bio))->send_some(text, bytes);
      return *moved > 0 ? 1 : 0;
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  BIO* bio = BIO_new(method);
  BIO_set_data(bio, this);
  return bio;
}

ClientSocket::ClientSocket(int descriptor, const TlsContext& tls, int64_t limit_ms)
    : descriptor_(descriptor), tls_(tls ? SSL_new(tls.get()) : nullptr, SSL_free) {
  const int on = 1;
  const timeval second{.tv_sec = 1};
  ::fcntl(descriptor, F_SETFL, 0);
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  for (const int way : {SO_RCVTIMEO, SO_SNDTIMEO})
    ::setsockopt(descriptor, SOL_SOCKET, way, &second, sizeof second);
  set_limit(limit_ms);
  if (!tls) return;
  if (!tls_) throw std::bad_alloc();
  BIO* bio = new_bio();
  SSL_set_bio(tls_.get(), bio, bio);
  if (SSL_accept(tls_.get()) != 1) throw ClientGone("its handshake has failed");
}

void ClientSocket::set_limit(int64_t limit_ms, const std::function<bool()>* may_go_on) {
  limit_ms_ = limit_ms;
  renewed_ms_ = steady_ms();
  may_go_on_ = may_go_on;
}

size_t ClientSocket::read(std::span<char> room) {
  size_t bytes = tls_ ? 0 : receive_some(room.data(), room.size());
  if (tls_) SSL_read_ex(tls_.get(), room.data(), room.size(), &bytes);
  if (bytes == 0) throw ClientGone("it has hung up, or is too late");
  return bytes;
}

void ClientSocket::send(std::string_view bytes) {
  for (size_t sent = 0; !bytes.empty(); bytes.remove_prefix(sent)) {
    sent = tls_ ? 0 : send_some(bytes.data(), bytes.size());
    if (tls_) SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &sent);
    if (sent == 0) throw ClientGone("it has hung up, or takes nothing");
  }
}

// Every connection may be waiting here, so only the ends of a long body are copied to join the rest.
void ClientSocket::write(std::string_view head, std::string_view body, std::string_view tail) {
  constexpr size_t kEndBytes = 15 << 10;
  is_writing_ = true;
  send(std::string(head).append(body.substr(0, kEndBytes)).append(body.size() <= kEndBytes ? tail : ""));
  if (body.size() > kEndBytes) {
    const size_t last = tail.empty() ? body.size() : std::max(kEndBytes, body.size() - kEndBytes);
    send(body.substr(kEndBytes, last - kEndBytes));
    send(std::string(body.substr(last)).append(tail));
  }
  is_writing_ = false;
}

// Closing on unread input would reset the connection, and could take the response with it.
void ClientSocket::close(bool is_whole) {
  constexpr int64_t kLingerMs = 2'000;
  set_limit(kLingerMs);
  if (tls_ && is_whole && !is_writing_) SSL_shutdown(tls_.get());
  ::shutdown(descriptor_, SHUT_WR);
  for (std::string ignored(64 << 10, '\0'); receive_some(ignored.data(), ignored.size()) > 0;) continue;
}

}  // namespace prefixsort
