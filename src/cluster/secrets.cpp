// ca.pem holds the authority's certificate, and during a rotation the old one's after it. cert.pem holds the
// hosts' certificate, and after rotations also the last authorities', each signed by the one before.
#include "cluster/secrets.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <array>
#include <functional>
#include <memory>
#include <set>

#include "base/error.h"
#include "catalog/config/host_port.h"
#include "catalog/config/tokens.h"
#include "catalog/etcd/moved_members.h"
#include "cluster/approvals.h"

namespace prefixsort {
namespace {

template <typename T, auto Free>
using Owned = std::unique_ptr<T, decltype([](T* object) { Free(object); })>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Buffer = Owned<BIO, BIO_free>;

constexpr long kDaySeconds = 24L * 60 * 60;
constexpr long kLifeSeconds = kDaySeconds * 365 * 30;
// An etcd member that has not restarted, or a client, may be this many rotations behind.
constexpr size_t kMostCrossSigned = 3;

void require(bool succeeded) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  fail(Fault::kFailed, "cannot make the cluster's secrets: {}",
       reason != nullptr ? reason : "OpenSSL failed");
}

using Extensions = std::vector<std::pair<int, std::string>>;

struct Authority {
  std::string name;
  Key key;
};

template <typename Print>
std::string pem_text(Print print) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  require(print(buffer.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &text);
  return {text, static_cast<size_t>(size)};
}

std::string random_hex(size_t size) {
  std::vector<unsigned char> bytes(size);
  require(RAND_bytes(bytes.data(), static_cast<int>(size)) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

Key create_key() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  require(key != nullptr);
  return key;
}

std::string key_text(const Key& key) {
  return pem_text([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

const std::string& text_of(const Secrets& secrets, const char* name) {
  if (!secrets.contains(name))
    fail(Fault::kMissing, "there is no {}: run this where all the secrets are", name);
  return secrets.at(name);
}

// Returns the first key in the file's text that `fits`.
Key load_key(
    const Path& path, const std::string& text,
    const std::function<bool(const Key&)>& fits = [](const Key&) { return true; }) {
  const Buffer buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  while (Key key{PEM_read_bio_PrivateKey(buffer.get(), nullptr, nullptr, nullptr)})
    if (fits(key)) return key;
  fail(Fault::kCorrupt, "{} is not this cluster's key: restore it, or name the right one", path.string());
}

// Up to `count` of the file's certificates, from number `first` on.
std::string read_certificates(const std::string& text, size_t first, size_t count) {
  std::string chosen;
  for (size_t at = 0, number = 0; at < text.size() && number < first + count; ++number) {
    const size_t end = std::min(text.find("-----BEGIN", at + 1), text.size());
    if (number >= first) chosen += text.substr(at, end - at);
    at = end;
  }
  return chosen;
}

Authority load_authority(const Secrets& secrets, const Path& key_file) {
  const std::string& text = text_of(secrets, kAuthorityName);
  const Buffer buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  const Certificate certificate(PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr));
  std::array<char, 128> name{};
  require(certificate && X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()), NID_commonName,
                                                   name.data(), name.size()) > 0);
  return {name.data(), load_key(key_file, read_file(key_file), [&](const Key& key) {
            return X509_check_private_key(certificate.get(), key.get()) == 1;
          })};
}

bool is_signed_by(const std::string& text, const Authority& authority) {
  const Buffer buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  const Certificate certificate(PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr));
  const bool is_signed = certificate && X509_verify(certificate.get(), authority.key.get()) == 1;
  ERR_clear_error();
  return is_signed;
}

// Names differ, or a certificate of one authority that another has signed would pass for self-signed.
Authority create_authority() { return {"prefixsort authority " + random_hex(4), create_key()}; }

void set_name(X509_NAME* name, const std::string& text) {
  require(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(text.c_str()), -1, -1, 0) == 1);
}

std::string sign(const std::string& subject, const Key& key, const Authority& issuer,
                 const Extensions& extensions) {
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
  set_name(X509_get_issuer_name(made), issuer.name);
  require(X509_set_pubkey(made, key.get()) == 1);
  // Given the issuer's key, OpenSSL derives its identifier without the issuer's certificate.
  X509V3_CTX context;
  X509V3_set_ctx(&context, made, made, nullptr, nullptr, 0);
  require(X509V3_set_issuer_pkey(&context, issuer.key.get()) == 1);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    require(extension != nullptr && X509_add_ext(made, extension.get(), -1) == 1);
  }
  require(X509_sign(made, issuer.key.get(), EVP_sha256()) > 0);
  return pem_text([&](BIO* out) { return PEM_write_bio_X509(out, made); });
}

std::string sign_authority(const Authority& subject, const Authority& issuer) {
  return sign(subject.name, subject.key, issuer,
              {{NID_basic_constraints, "critical,CA:TRUE"},
               {NID_key_usage, "critical,keyCertSign"},
               {NID_subject_key_identifier, "hash"},
               {NID_authority_key_identifier, "keyid:always"}});
}

// Those at which HTTPS clients or etcd's members check the certificate.
std::vector<std::string> checked_addresses(const ClusterFile& cluster) {
  std::vector<std::string> addresses;
  for (const NodeConfig& node : cluster.nodes)
    if (!node.http_address.empty()) addresses.push_back(node.http_address);
  for (const EtcdConfig& member : cluster.etcd)
    addresses.insert(addresses.end(), {member.address, member.peer_address});
  return addresses;
}

// A node's own address counts too, since an etcd member may be moved there.
std::vector<std::string> named_addresses(const ClusterFile& cluster) {
  std::vector<std::string> addresses = checked_addresses(cluster);
  for (const NodeConfig& node : cluster.nodes) addresses.push_back(node.address);
  return addresses;
}

std::string host_names(const std::vector<std::string>& addresses) {
  std::set<std::string> names = {"DNS:localhost", "IP:127.0.0.1"};
  for (const std::string& address : addresses) {
    const HostPort place = HostPort::parse(address);
    names.insert((place.is_number() ? "IP:" : "DNS:") + place.host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

std::string sign_hosts(const std::vector<std::string>& addresses, const Key& key, const Authority& issuer) {
  return sign("prefixsort", key, issuer,
              {{NID_key_usage, "critical,digitalSignature"},
               {NID_ext_key_usage, "serverAuth,clientAuth"},
               {NID_authority_key_identifier, "keyid:always"},
               {NID_subject_alt_name, host_names(addresses)}});
}

void issue_for(const std::vector<std::string>& addresses, const ClusterFile& cluster, Secrets& secrets,
               const Path& authority_key) {
  const Key key = load_key(cluster.key_file(), text_of(secrets, kKeyName));
  secrets[kCertificateName] = sign_hosts(addresses, key, load_authority(secrets, authority_key)) +
                              read_certificates(text_of(secrets, kCertificateName), 1, kMostCrossSigned);
}

void require_own_certificate(const ClusterFile& cluster, const Secrets& secrets, const Path& authority_key) {
  if (!is_signed_by(text_of(secrets, kCertificateName), load_authority(secrets, authority_key)))
    fail(Fault::kFailed,
         "the hosts' certificate was not issued with {}, so nothing has changed: someone with the token may "
         "have replaced it. Check the nodes in {}, and run `prefixsort cluster sync --authority-key FILE`",
         authority_key.string(), cluster.path.string());
}

// A local cluster has no other hosts, and release 0.3.0 kept the key there too.
Path key_among_secrets(const ClusterFile& cluster) { return cluster.secrets / "ca-key.pem"; }

Path key_beside_folder(const ClusterFile& cluster) {
  return cluster.path.parent_path().string() + ".ca-key.pem";
}

Path authority_key_path(const ClusterFile& cluster, const std::optional<Path>& given) {
  return absolute(given.value_or(exists(key_among_secrets(cluster)) ? key_among_secrets(cluster)
                                                                    : key_beside_folder(cluster)));
}

}  // namespace

std::string create_token(const std::string& identity) { return identity + random_hex(32) + "\n"; }

void create_secrets(const ClusterFile& cluster, const std::optional<Path>& authority_key) {
  make_folder(cluster.secrets);
  std::filesystem::permissions(cluster.secrets, std::filesystem::perms::owner_all);
  const Path key_file = absolute(
      authority_key.value_or(cluster.local ? key_among_secrets(cluster) : key_beside_folder(cluster)));
  const Authority authority = create_authority();
  try {
    // A key that is there may be that of a cluster whose folder has moved on to its hosts.
    write_file(key_file, key_text(authority.key) + (exists(key_file) ? read_file(key_file) : ""));
  } catch (const Error& error) {
    fail(error.fault(), "{}: say with --authority-key where the authority's key may go", error.what());
  }
  const std::string identity = fmt::format("{}{}_", kIdentityMark, random_hex(8));
  write_file(cluster.token_file(), create_token(identity));
  write_file(cluster.read_only_token_file(), create_token(identity));
  const Key key = create_key();
  write_file(cluster.authority_file(), sign_authority(authority, authority));
  write_file(cluster.key_file(), key_text(key));
  write_file(cluster.certificate_file(), sign_hosts(named_addresses(cluster), key, authority));
  Secrets secrets = {{kAuthorityName, read_file(cluster.authority_file())}};
  approve_all(cluster, secrets, key_file);
  write_file(cluster.secrets / kApprovalsName, secrets[kApprovalsName]);
}

Path find_authority_key(const ClusterFile& cluster, const std::optional<Path>& given) {
  const Path path = authority_key_path(cluster, given);
  if (!exists(path))
    fail(Fault::kMissing,
         "the authority's key is not at {}: run this where `cluster init` was run, or give --authority-key",
         path.string());
  return path;
}

bool has_authority_key(const ClusterFile& cluster, const std::optional<Path>& given) {
  return exists(authority_key_path(cluster, given));
}

std::string read_authority_key(const Secrets& secrets, const Path& authority_key) {
  return key_text(load_authority(secrets, authority_key).key);
}

std::optional<std::string> describe_unnamed_host(const ClusterFile& cluster, const Secrets& secrets) {
  const auto unnamed = unnamed_hosts(text_of(secrets, kCertificateName), named_addresses(cluster));
  if (unnamed.empty()) return std::nullopt;
  return fmt::format(
      "{} was put into {} without the authority's key, so the certificate lacks it. If that host is yours, "
      "run `prefixsort cluster sync --authority-key FILE`. If not, give its node another address",
      unnamed[0], cluster.path.string());
}

void check_hosts_are_named(const ClusterFile& cluster, const Secrets& secrets, const Path& authority_key) {
  require_own_certificate(cluster, secrets, authority_key);
  if (const auto doubt = describe_unnamed_host(cluster, secrets))
    fail(Fault::kFailed, "nothing has changed, since the new secrets would go to every node: {}", *doubt);
}

void issue_certificate(const ClusterFile& before, const ClusterFile& cluster, Secrets& secrets,
                       const Path& authority_key) {
  require_own_certificate(cluster, secrets, authority_key);
  const std::vector<std::string> old = named_addresses(before);
  std::vector<std::string> addresses = named_addresses(cluster);
  std::erase_if(addresses, [&](const std::string& address) {
    return std::ranges::count(old, address) > 0 &&
           !unnamed_hosts(text_of(secrets, kCertificateName), {address}).empty();
  });
  issue_for(addresses, cluster, secrets, authority_key);
}

bool mend_certificate(const ClusterFile& cluster, Secrets& secrets, const Path& authority_key) {
  const bool is_own =
      is_signed_by(text_of(secrets, kCertificateName), load_authority(secrets, authority_key));
  if (is_own && !describe_unnamed_host(cluster, secrets)) return false;
  issue_for(named_addresses(cluster), cluster, secrets, authority_key);
  return true;
}

void name_new_hosts(const ClusterFile& before, const ClusterFile& cluster, Secrets& secrets) {
  const auto unnamed_among = [&](const auto& addresses_of) {
    const std::vector<std::string> old = addresses_of(before);
    const std::set<std::string> known(old.begin(), old.end());
    std::vector<std::string> addresses = addresses_of(cluster);
    std::erase_if(addresses, [&](const std::string& address) { return known.contains(address); });
    return unnamed_hosts(text_of(secrets, kCertificateName), addresses);
  };
  const std::vector<std::string> unnamed = unnamed_among(checked_addresses);
  const Path key = authority_key_path(cluster, {});
  if (!unnamed.empty() && !exists(key))
    fail(Fault::kMissing,
         "the certificate does not name {}, and the authority's key is not at {}, so nothing has changed: "
         "first run `prefixsort cluster sync --authority-key FILE`",
         unnamed[0], key.string());
  if (!unnamed.empty() || (exists(key) && !unnamed_among(named_addresses).empty()))
    issue_certificate(before, cluster, secrets, key);
}

void renew_authority(const ClusterFile& cluster, Secrets& secrets, const Path& authority_key) {
  const Authority old = load_authority(secrets, authority_key);
  const Authority authority = create_authority();
  const Key key = create_key();
  // Earlier keys stay in the file, so that it has the right one whether or not this change takes effect.
  write_for_owner(canonical(authority_key), key_text(authority.key) + read_file(authority_key));
  secrets[kAuthorityName].insert(0, sign_authority(authority, authority));
  secrets[kKeyName] = key_text(key);
  secrets[kCertificateName] = sign_hosts(named_addresses(cluster), key, authority) +
                              sign_authority(authority, old) +
                              read_certificates(text_of(secrets, kCertificateName), 1, kMostCrossSigned - 1);
}

void drop_old_authorities(Secrets& secrets) {
  secrets[kAuthorityName] = read_certificates(text_of(secrets, kAuthorityName), 0, 1);
}

}  // namespace prefixsort
