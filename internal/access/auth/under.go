package auth

// VerifyUnder is VerifyRecovering by another value of PolicyKey, which the signer does not adopt.
func (s *Signer) VerifyUnder(policy []byte, token string) (claims *Claims, void, err error) {
	p, err := s.ParsePolicy(policy)
	if err != nil {
		return nil, nil, err
	}
	other := NewSigner(s.key, s.clusterID, s.now)
	other.KnowsTime = s.KnowsTime
	other.policy.Store(s.successor(s.policy.Load(), p, 0, policy))
	if known := s.verified.get(token); known != nil { // a rescue token is nowhere else
		other.verified.put(token, known)
	}
	return other.VerifyRecovering(token)
}
