#include "cluster/secrets.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>
#include <set>

#include "base/error.h"
#include "catalog/host_port.h"

namespace prefixsort {
namespace {

template <typename T, auto Free>
using Owned = std::unique_ptr<T, decltype([](T* object) { Free(object); })>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Buffer = Owned<BIO, BIO_free>;

constexpr long kDaySeconds = 24L * 60 * 60;
constexpr long kLifeSeconds = kDaySeconds * 365 * 30;
constexpr const char* kAuthorityName = "prefixsort authority";

void require(bool succeeded) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  fail(Fault::kFailed, "cannot make the cluster's secrets: {}",
       reason != nullptr ? reason : "OpenSSL failed");
}

Path authority_key_file(const ClusterFile& cluster) { return cluster.secrets / "ca-key.pem"; }

template <typename Print>
void save_pem(const Path& path, Print print) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  require(print(buffer.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &text);
  write_file(path, {text, static_cast<size_t>(size)});
}

void create_token(const Path& path) {
  std::array<unsigned char, 32> token{};
  require(RAND_bytes(token.data(), token.size()) == 1);
  write_file(path, fmt::format("{:02x}\n", fmt::join(token, "")));
}

Key create_key(const Path& path) {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  require(key != nullptr);
  save_pem(path, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return key;
}

Key load_key(const Path& path) {
  const std::string text = read_file(path);
  const Buffer buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  Key key(PEM_read_bio_PrivateKey(buffer.get(), nullptr, nullptr, nullptr));
  if (!key) fail(Fault::kCorrupt, "{} is not a key: restore it from another host", path.string());
  return key;
}

void set_name(X509_NAME* name, const char* text) {
  require(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>(text),
                                     -1, -1, 0) == 1);
}

void write_certificate(const Path& path, const char* subject, const Key& key, const Key& authority_key,
                       const std::vector<std::pair<int, std::string>>& extensions) {
  const Certificate certificate(X509_new());
  X509* made = certificate.get();
  uint64_t serial = 0;
  require(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  require(X509_set_version(made, X509_VERSION_3) == 1);
  require(ASN1_INTEGER_set_uint64(X509_get_serialNumber(made), serial) == 1);
  // Valid from 1970, so that a host with a wrong clock can still join.
  require(ASN1_TIME_set(X509_getm_notBefore(made), 0) != nullptr);
  require(X509_gmtime_adj(X509_getm_notAfter(made), kLifeSeconds) != nullptr);
  set_name(X509_get_subject_name(made), subject);
  set_name(X509_get_issuer_name(made), kAuthorityName);
  require(X509_set_pubkey(made, key.get()) == 1);
  // Given the issuer's key, OpenSSL derives its identifier without the issuer's certificate.
  X509V3_CTX context;
  X509V3_set_ctx(&context, made, made, nullptr, nullptr, 0);
  require(X509V3_set_issuer_pkey(&context, authority_key.get()) == 1);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    require(extension != nullptr && X509_add_ext(made, extension.get(), -1) == 1);
  }
  require(X509_sign(made, authority_key.get(), EVP_sha256()) > 0);
  save_pem(path, [&](BIO* out) { return PEM_write_bio_X509(out, made); });
}

std::string host_names(const ClusterFile& cluster) {
  std::set<std::string> names = {"DNS:localhost", "IP:127.0.0.1"};
  const auto add = [&](const std::string& address) {
    const HostPort place = HostPort::parse(address);
    names.insert((place.is_number() ? "IP:" : "DNS:") + place.host);
  };
  for (const NodeConfig& node : cluster.nodes)
    add(node.http_address.empty() ? node.address : node.http_address);
  for (const EtcdConfig& member : cluster.etcd) {
    add(member.address);
    add(member.peer_address);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

}  // namespace

void create_secrets(const ClusterFile& cluster) {
  make_folder(cluster.secrets);
  std::filesystem::permissions(cluster.secrets, std::filesystem::perms::owner_all);
  create_token(cluster.token_file());
  create_token(cluster.read_only_token_file());
  const Key authority_key = create_key(authority_key_file(cluster));
  write_certificate(cluster.authority_file(), kAuthorityName, authority_key, authority_key,
                    {{NID_basic_constraints, "critical,CA:TRUE"},
                     {NID_key_usage, "critical,keyCertSign"},
                     {NID_subject_key_identifier, "hash"}});
  create_key(cluster.key_file());
  issue_certificate(cluster);
}

void issue_certificate(const ClusterFile& cluster) {
  write_certificate(cluster.certificate_file(), "prefixsort", load_key(cluster.key_file()),
                    load_key(authority_key_file(cluster)),
                    {{NID_key_usage, "critical,digitalSignature"},
                     {NID_ext_key_usage, "serverAuth,clientAuth"},
                     {NID_authority_key_identifier, "keyid:always"},
                     {NID_subject_alt_name, host_names(cluster)}});
}

}  // namespace prefixsort
