#include "net/tls_handshake.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/algorithm/hex.hpp>

#include "base/error.h"
#include "net/hmac.h"

namespace prefixsort {

// What OpenSSL calls back, and the settings that all sessions share.
struct TlsHandshake::Hooks {
  static TlsHandshake& owner(const SSL* ssl) { return *static_cast<TlsHandshake*>(SSL_get_app_data(ssl)); }

  static int find_key(SSL* ssl, const unsigned char* /*name*/, size_t /*name_size*/, SSL_SESSION** session) {
    static constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};
    const std::string& key = owner(ssl).key_;
    *session = SSL_SESSION_new();
    return static_cast<int>(
        *session != nullptr && SSL_SESSION_set1_master_key(*session, unsigned_data(key), key.size()) == 1 &&
        SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1 &&
        SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION) == 1);
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** name, size_t* name_size,
                       SSL_SESSION** session) {
    *name = unsigned_data("p");
    return find_key(ssl, *name, *name_size = 1, session);
  }

  // The key log is OpenSSL's one way to hand out traffic secrets. A line is: label, random, secret in hex.
  static void keep_secret(const SSL* ssl, const char* text) {
    const std::string_view line = text;
    const bool of_dialer = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (!of_dialer && !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
    std::string& secret =
        of_dialer == (SSL_is_server(ssl) == 0) ? owner(ssl).sending_ : owner(ssl).receiving_;
    boost::algorithm::unhex(line.substr(line.rfind(' ') + 1), std::back_inserter(secret));
  }

  // One choice of everything, because each one offered is bytes in every handshake.
  static SSL_CTX* make_context() {
    // Threads may outlive main. The host's configuration is loaded, since HTTPS and etcd's TLS follow it.
    OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    invariant(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                  SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
                  SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1,
              "OpenSSL offers TLS 1.3");
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_options(context,
                        SSL_OP_NO_TICKET | SSL_OP_NO_ENCRYPT_THEN_MAC | SSL_OP_NO_EXTENDED_MASTER_SECRET);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_keylog_callback(context, keep_secret);
    SSL_CTX_set_psk_use_session_callback(context, offer_key);
    SSL_CTX_set_psk_find_session_callback(context, find_key);
    return context;
  }
};

TlsHandshake::TlsHandshake(Role role, std::string key) : key_(std::move(key)) {
  static SSL_CTX* const context = Hooks::make_context();
  ssl_ = SSL_new(context);
  invariant(ssl_ != nullptr, "OpenSSL starts a session");
  SSL_set_app_data(ssl_, this);
  SSL_set_bio(ssl_, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (role == Role::kDialer) {
    // No authority is trusted, so a listener that shows a certificate instead of the key is refused.
    SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_);
  } else {
    SSL_set_accept_state(ssl_);
  }
}

TlsHandshake::~TlsHandshake() { SSL_free(ssl_); }

bool TlsHandshake::advance(std::string_view& input, std::string& output) {
  // It reads no further than its own last record, so what it leaves is the start of the frames.
  SSL_set0_rbio(ssl_, BIO_new_mem_buf(input.empty() ? "" : input.data(), static_cast<int>(input.size())));
  BIO_set_mem_eof_return(SSL_get_rbio(ssl_), -1);
  const int result = SSL_do_handshake(ssl_);
  input.remove_prefix(input.size() - BIO_ctrl_pending(SSL_get_rbio(ssl_)));
  std::string answer(BIO_ctrl_pending(SSL_get_wbio(ssl_)), '\0');
  BIO_read(SSL_get_wbio(ssl_), answer.data(), static_cast<int>(answer.size()));
  output += answer;
  if (result == 1) return true;
  if (SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return false;
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  fail(Fault::kCorrupt, "TLS failed: {}", reason != nullptr ? reason : "the peer gave up");
}

RecordLayer TlsHandshake::make_records(uint64_t records_per_key) const {
  invariant(!sending_.empty() && !receiving_.empty(), "a finished handshake has a secret for each direction");
  return {sending_, receiving_, records_per_key};
}

}  // namespace prefixsort
