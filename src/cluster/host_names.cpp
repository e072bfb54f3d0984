#include "cluster/host_names.h"

#include <arpa/inet.h>
#include <ifaddrs.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <map>

#include "base/clock.h"
#include "base/error.h"
#include "catalog/config/host_port.h"
#include "net/socket.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

namespace ip = boost::asio::ip;
using Addresses = std::vector<std::string>;

constexpr size_t kResolverThreads = 32;
// A name server that is out of reach takes this long for each name.
constexpr int64_t kResolveAllMs = 5000;

std::string text_of(const ip::address& address) {
  const bool mapped = address.is_v6() && address.to_v6().is_v4_mapped();
  return mapped ? ip::make_address_v4(ip::v4_mapped, address.to_v6()).to_string() : address.to_string();
}

std::string normal_form(const std::string& given) {
  std::string host = given;
  for (char& byte : host) byte = static_cast<char>(std::tolower(static_cast<unsigned char>(byte)));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (host.ends_with('.')) host.pop_back();
  try {
    HostPort::parse(HostPort{host, 1}.text());
  } catch (const Error&) {
    fail(Fault::kUsage, "'{}' is not a host: give a name or an IP address, without a port", given);
  }
  if (HostPort{host}.is_number()) return text_of(ip::make_address(host));
  // The C library would read 10.0.0.010 as 10.0.0.8, and 10.1 as 10.0.0.1.
  if (in_addr ignored{}; ::inet_aton(host.c_str(), &ignored) != 0)
    fail(Fault::kUsage, "'{}' is not a plain IP address: write four numbers with no leading zeros", given);
  return host;
}

void add_own_addresses(Addresses& addresses) {
  ifaddrs* interfaces = nullptr;
  if (::getifaddrs(&interfaces) != 0) return;
  for (const ifaddrs* one = interfaces; one != nullptr; one = one->ifa_next) {
    const sa_family_t family = one->ifa_addr != nullptr ? one->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    Endpoint endpoint;
    std::memcpy(endpoint.data(), one->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    addresses.push_back(text_of(endpoint.address()));
  }
  ::freeifaddrs(interfaces);
}

// Empty if the name is unknown here, as it may be before the hosts are set up.
Addresses resolve(const std::string& host) {
  if (HostPort{host}.is_number()) return {host};
  boost::asio::io_context io{1};
  boost::system::error_code error;
  Addresses addresses;
  for (const auto& found : Resolver(io).resolve(host, "0", Resolver::numeric_service, error)) {
    addresses.push_back(text_of(found.endpoint().address()));
    if (found.endpoint().address().is_loopback()) add_own_addresses(addresses);
  }
  return addresses;
}

std::vector<Addresses> resolve_all(const std::vector<std::string>& hosts) {
  std::vector<Addresses> all(hosts.size());
  const int64_t deadline_ms = steady_ms() + kResolveAllMs;
  Crew().share(hosts.size(), kResolverThreads, [&](size_t at) {
    if (steady_ms() < deadline_ms) all[at] = resolve(hosts[at]);
  });
  return all;
}

}  // namespace

std::vector<std::string> unify_hosts(const std::vector<std::string>& hosts) {
  std::vector<std::string> names(hosts.size());
  std::ranges::transform(hosts, names.begin(), normal_form);
  std::vector<Addresses> addresses = resolve_all(names);
  std::map<std::string, size_t> first_with;  // a name or an address
  for (size_t at = 0; at < names.size(); ++at) first_with.emplace(names[at], at);
  for (size_t at = 0; at < names.size(); ++at) {
    const auto brief = first_with.find(names[at].substr(0, names[at].find('.')));
    if (brief != first_with.end() && brief->first != names[at] &&
        (addresses[at].empty() || addresses[brief->second].empty()))
      fail(Fault::kUsage, "'{}' and '{}' may be one host: give both in full", brief->first, names[at]);
  }
  first_with.clear();
  std::vector<std::string> unified;
  for (size_t at = 0; at < names.size(); ++at) {
    addresses[at].push_back(names[at]);
    size_t first = at;
    for (const std::string& address : addresses[at])
      first = std::min(first, first_with.emplace(address, at).first->second);
    unified.push_back(first == at ? names[at] : unified[first]);
  }
  return unified;
}

}  // namespace prefixsort
