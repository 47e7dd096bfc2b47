// UNTESTED: this file has never been compiled, since that needs a Mac.

#if os(iOS)
    import Foundation
    import Security

    struct ApplePhone: Phone {
        func excludeFromBackups(_ folder: URL) throws {
            var folder = folder
            var values = URLResourceValues()
            values.isExcludedFromBackup = true
            try folder.setResourceValues(values)
        }

        func key(named id: String) throws -> Data? {
            var query = item(id)
            query[kSecReturnData] = true
            var found: CFTypeRef?
            let status = SecItemCopyMatching(query as CFDictionary, &found)
            if status == errSecItemNotFound { return nil }
            try check(status)
            return found as? Data
        }

        func keep(_ key: Data, as id: String) throws {
            var attributes = item(id)
            attributes[kSecValueData] = key
            // Background sync needs it while the phone is locked. It never moves to another phone.
            attributes[kSecAttrAccessible] = kSecAttrAccessibleAfterFirstUnlockThisDeviceOnly
            try check(SecItemAdd(attributes as CFDictionary, nil))
        }

        private func item(_ id: String) -> [CFString: Any] {
            [kSecClass: kSecClassGenericPassword, kSecAttrService: "circlestore", kSecAttrAccount: "folder-\(id)"]
        }

        private func check(_ status: OSStatus) throws {
            if status != errSecSuccess { throw NSError(domain: NSOSStatusErrorDomain, code: Int(status)) }
        }
    }
#endif
